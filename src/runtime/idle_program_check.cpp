#include "runtime/idle_program_check.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <memory>

#include "base/file_descriptor.h"
#include "base/format.h"
#include "collective/collectives.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

// Far longer than a thread of the library holds a lock of the C library, for which a program's thread may be waiting.
constexpr Duration kSampleInterval = std::chrono::seconds(3);

// The file starts with the number of the system call and its arguments: address, operation, value and timeout.
bool is_in_untimed_private_wait(pid_t thread_id) {
  const std::string path = format_text("/proc/self/task/{}/syscall", thread_id);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) <= 0) return false;
  std::array<std::uint64_t, 5> fields{};
  char* position = text.data();
  for (std::uint64_t& field : fields) field = std::strtoull(position, &position, 0);
  const int operation = static_cast<int>(fields[2]) & ~FUTEX_CLOCK_REALTIME;
  return fields[0] == SYS_futex && fields[4] == 0 &&
         (operation == FUTEX_WAIT_PRIVATE || operation == FUTEX_WAIT_BITSET_PRIVATE);
}

// Returns nothing unless all other threads of the program are blocked. A thread's time is read after its state, so an
// unchanged time shows that it has been in that state since the earlier reading.
std::optional<std::map<pid_t, Duration>> read_blocked_thread_cpu_times() {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir("/proc/self/task"), ::closedir);
  if (!directory) return std::nullopt;
  std::map<pid_t, Duration> cpu_times;
  while (const dirent* entry = ::readdir(directory.get())) {
    const pid_t thread_id = std::atoi(entry->d_name);
    if (thread_id <= 0 || thread_id == ::gettid() || is_library_thread(thread_id)) continue;
    if (!is_in_untimed_private_wait(thread_id)) return std::nullopt;
    const std::optional<Duration> cpu_time = read_thread_cpu_time(thread_id);
    if (!cpu_time) return std::nullopt;
    cpu_times[thread_id] = *cpu_time;
  }
  // A listing skips entries while threads exit.
  if (count_program_threads() != std::ssize(cpu_times) + 1) return std::nullopt;
  return cpu_times;
}

// sigaction refuses the C library's own signals, which run no code of the program.
bool has_signal_handler() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) < 0) continue;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) return true;
  }
  return false;
}

}  // namespace

// A thread may install a handler before it exits, and a handler may reset itself before it wakes a thread.
bool IdleProgramCheck::is_program_idle() {
  return !has_pending_user_operation() && are_other_threads_blocked() && !has_signal_handler() &&
         are_other_threads_blocked();
}

bool IdleProgramCheck::are_other_threads_blocked() {
  if (!has_several_program_threads()) return true;
  if (Clock::now() < next_sample_time_) return false;
  auto cpu_times = read_blocked_thread_cpu_times();
  if (cpu_times && cpu_times == blocked_thread_cpu_times_) return true;
  blocked_thread_cpu_times_ = std::move(cpu_times);
  next_sample_time_ = Clock::now() + kSampleInterval;
  return false;
}

}  // namespace libra
