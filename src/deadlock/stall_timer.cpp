#include "deadlock/stall_timer.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr Duration kMaxSleepCost = std::chrono::microseconds(100);
// On an overloaded machine the kernel needs more. That adds up only in a loop that sleeps more often than once in
// kMinRareSleepInterval, and the same allowance for rare sleeps would hide short computations between them.
constexpr Duration kMaxExtraSleepCost = std::chrono::microseconds(300);
constexpr Duration kMinRareSleepInterval = std::chrono::milliseconds(25);
constexpr Duration kMaxPreemptionCost = std::chrono::microseconds(10);
// Less is noise: it is 0.2% of the time until a warning.
constexpr Duration kMinComputingTime = std::chrono::milliseconds(30);
// A suspended job does not compute either, so one interval between samples must not suffice for a warning.
constexpr Duration kMaxSampleInterval = std::chrono::seconds(8);

Duration estimate_sleeping_time(const UsageSample& earlier, const UsageSample& later) {
  const std::int64_t sleep_count = later.sleep_count - earlier.sleep_count;
  const std::int64_t rare_sleep_count = std::min(sleep_count, (later.time - earlier.time) / kMinRareSleepInterval);
  return kMaxSleepCost * sleep_count +
         std::min(later.system_time - earlier.system_time, kMaxExtraSleepCost * (sleep_count - rare_sleep_count));
}

// A quarter is added to the polling time for the interrupts that a spinning thread is charged with.
Duration estimate_computing_time(const UsageSample& earlier, const UsageSample& later) {
  const Duration overhead = (later.polling_time - earlier.polling_time) * 5 / 4 +
                            estimate_sleeping_time(earlier, later) +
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
