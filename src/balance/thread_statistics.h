#pragma once

#include <sys/types.h>

#include <ctime>
#include <fstream>
#include <optional>

#include "base/clock.h"
#include "base/format.h"

namespace libra {

struct ThreadTimes {
  Duration running_time{};  // without the time that a hypervisor has withheld, if the kernel knows that
  Duration queued_time{};   // runnable, but waiting for a core
};

// Returns nothing if the thread has exited or the kernel has no such counters.
inline std::optional<ThreadTimes> read_thread_times(pid_t thread_id) {
  std::int64_t running_ns = 0;
  std::int64_t queued_ns = 0;
  if (!(std::ifstream(format_text("/proc/{}/schedstat", thread_id)) >> running_ns >> queued_ns)) return std::nullopt;
  return ThreadTimes{std::chrono::nanoseconds(running_ns), std::chrono::nanoseconds(queued_ns)};
}

// Returns nothing if `clock` does not exist.
inline std::optional<Duration> read_processor_clock(clockid_t clock) {
  timespec time{};
  if (::clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace libra
