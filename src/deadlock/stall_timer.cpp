#include "deadlock/stall_timer.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr Duration kMaxSleepCost = std::chrono::microseconds(100);
constexpr Duration kMaxPreemptionCost = std::chrono::microseconds(10);
// Less is noise: it is 0.2% of the time until a warning.
constexpr Duration kMinComputingTime = std::chrono::milliseconds(30);
// A suspended job does not compute either, so one interval between samples must not suffice for a warning.
constexpr Duration kMaxSampleInterval = std::chrono::seconds(8);

// A quarter is added to the polling time for the interrupts that a spinning thread is charged with.
Duration estimate_computing_time(const UsageSample& earlier, const UsageSample& later) {
  const Duration overhead = (later.polling_time - earlier.polling_time) * 5 / 4 +
                            kMaxSleepCost * (later.sleep_count - earlier.sleep_count) +
                            kMaxPreemptionCost * (later.preemption_count - earlier.preemption_count);
  return std::max(later.cpu_time - earlier.cpu_time - overhead, Duration::zero());
}

}  // namespace

Duration StallTimer::add_sample(const UsageSample& sample) {
  const UsageSample earlier = std::exchange(previous_sample_, sample).value_or(sample);
  stall_duration_ += std::min(sample.time - earlier.time, kMaxSampleInterval);
  computing_time_ += estimate_computing_time(earlier, sample);
  if (sample.operation_count != earlier.operation_count || computing_time_ >= kMinComputingTime) {
    stall_duration_ = computing_time_ = Duration::zero();
  }
  return stall_duration_;
}

}  // namespace libra
