#include "balance/movable_process.h"

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <utility>

#include "balance/thread_statistics.h"
#include "base/core_set.h"
#include "base/format.h"
#include "base/parse_number.h"

namespace libra {
namespace {

// Above the library's own threads, and the lag of the kernel's counters.
constexpr Duration kMaxOtherThreadTime = std::chrono::milliseconds(12);
// On a busy host, another thread may get no core between two checks.
constexpr int kMinSerialCheckCount = 4;

}  // namespace

bool MovableProcess::check_movability() {
  const std::optional<ThreadTimes> main_thread = read_thread_times(pid_);
  clockid_t clock = 0;
  const std::optional<Duration> process_time =
      ::clock_getcpuclockid(pid_, &clock) == 0 ? read_processor_clock(clock) : std::nullopt;
  if (!main_thread || !process_time) return false;
  const Duration main_thread_increase =
      main_thread->running_time - std::exchange(main_thread_time_, main_thread->running_time);
  const Duration process_increase = *process_time - std::exchange(process_time_, *process_time);
  const cpu_set_t own_cores = read_allowed_cores();
  const cpu_set_t cores = read_allowed_cores(pid_);
  const bool is_serial = process_increase - main_thread_increase < kMaxOtherThreadTime + main_thread_increase / 10;
  serial_check_count_ = is_serial ? std::min(serial_check_count_ + 1, kMinSerialCheckCount) : 0;
  return serial_check_count_ == kMinSerialCheckCount && CPU_EQUAL(&cores, &own_cores);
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
