#include "balance/movable_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <filesystem>
#include <utility>

#include "base/core_set.h"
#include "base/format.h"
#include "base/parse_number.h"

namespace libra {
namespace {

// Above the library's own threads, and the lag of the kernel's counters.
constexpr Duration kMaxOtherThreadTime = std::chrono::milliseconds(12);

}  // namespace

MovableProcess::MovableProcess(pid_t pid)
    : pid_(pid), statistics_(::open(format_text("/proc/{}/schedstat", pid).c_str(), O_RDONLY | O_CLOEXEC)) {}

bool MovableProcess::check_movability() {
  std::array<char, 96> text{};
  clockid_t clock = 0;
  timespec time{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0 || ::clock_getcpuclockid(pid_, &clock) != 0 ||
      ::clock_gettime(clock, &time) != 0)
    return false;
  const Duration main_thread_time = std::chrono::nanoseconds(std::strtoll(text.data(), nullptr, 10));
  const Duration process_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  const Duration main_thread_increase = main_thread_time - std::exchange(main_thread_time_, main_thread_time);
  const Duration process_increase = process_time - std::exchange(process_time_, process_time);
  const cpu_set_t own_cores = read_allowed_cores();
  const cpu_set_t cores = read_allowed_cores(pid_);
  return std::exchange(has_earlier_check_, true) && CPU_EQUAL(&cores, &own_cores) &&
         process_increase - main_thread_increase < kMaxOtherThreadTime + main_thread_increase / 10;
}

int read_numa_node(int core) {
  std::error_code error;
  const std::string directory = format_text("/sys/devices/system/cpu/cpu{}", core);
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with("node")) return parse_number<int>(name.substr(4)).value_or(0);
  }
  return 0;
}

}  // namespace libra
