#include "p2p/polling_meter.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

// Upper bounds on what a loop without work costs beside the engine's poll: the bindings, the loop's own checks and a
// yield. The part in proportion to the poll adapts to slow processors and instrumented builds.
constexpr Duration kMaxLoopTime = std::chrono::microseconds(2);
constexpr Duration kMaxLoopTimePerRequest = std::chrono::nanoseconds(100);
constexpr int kMaxLoopTimePerPollTime = 4;
constexpr Duration kMaxYieldTime = std::chrono::microseconds(10);
constexpr std::size_t kTestWeightPerYield = 256;

[[gnu::tls_model("initial-exec")]] thread_local TimePoint last_test_end_time;

}  // namespace

void PollingMeter::enable() {
  is_enabled_ = true;
  stalled_activity_count_ = activity_count_.load(std::memory_order_relaxed);
}

void PollingMeter::record_test(TimePoint start_time, std::size_t request_count) {
  const TimePoint now = Clock::now();
  const Duration poll_time = now - start_time;
  const Duration loop_time = start_time - std::exchange(last_test_end_time, now);
  const Duration max_loop_time = kMaxLoopTime + kMaxLoopTimePerRequest * static_cast<std::int64_t>(request_count) +
                                 kMaxLoopTimePerPollTime * poll_time;
  test_time_ += poll_time + std::min(loop_time, max_loop_time);
  is_enabled_ = activity_count_.load(std::memory_order_relaxed) == stalled_activity_count_;
}

bool PollingMeter::take_yield_turn(std::size_t request_count) {
  test_weight_ += 1 + request_count;
  if (test_weight_ < kTestWeightPerYield) return false;
  test_weight_ = 0;
  return true;
}

Duration PollingMeter::get_polling_time(std::int64_t lock_yield_count) const {
  return test_time_ + kMaxYieldTime * (yield_count_ + lock_yield_count);
}

}  // namespace libra
