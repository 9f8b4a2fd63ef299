#include "transport/blocked_threads.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <array>
#include <cstdlib>
#include <memory>

#include "base/file_descriptor.h"
#include "base/format.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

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

}  // namespace

std::optional<ThreadCpuTimes> read_blocked_thread_cpu_times(const std::function<bool(pid_t)>& is_exempt) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir("/proc/self/task"), ::closedir);
  if (!directory) return std::nullopt;
  ThreadCpuTimes cpu_times;
  while (const dirent* entry = ::readdir(directory.get())) {
    const pid_t thread_id = std::atoi(entry->d_name);
    if (thread_id <= 0 || thread_id == ::gettid() || is_library_thread(thread_id)) continue;
    const bool is_thread_exempt = is_exempt && is_exempt(thread_id);
    if (!is_thread_exempt && !is_in_untimed_private_wait(thread_id)) return std::nullopt;
    const std::optional<Duration> cpu_time = is_thread_exempt ? Duration() : read_thread_cpu_time(thread_id);
    if (!cpu_time) return std::nullopt;
    cpu_times[thread_id] = *cpu_time;
  }
  // A listing skips entries while threads exit.
  if (count_program_threads() != std::ssize(cpu_times) + 1) return std::nullopt;
  return cpu_times;
}

}  // namespace libra
