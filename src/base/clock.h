#pragma once

#include <chrono>

namespace libra {

// All timeouts use the monotonic clock. State machines take the current time as a parameter and never read it.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

inline double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace libra
