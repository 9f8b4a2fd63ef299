#pragma once

#include <algorithm>

#include "base/clock.h"

namespace libra {

// Adds up the durations of slow disk operations that follow each other, as the syncs of one save do on a failing disk.
class SlowDiskMeter {
 public:
  // `stall` is the duration of the current operation so far, and `interval` the time since the last call.
  void record_sample(Duration stall, Duration interval) {
    if (stall < stall_ && is_slow_now()) earlier_time_ += stall_;
    stall_ = stall;
    fast_time_ = is_slow_now() ? Duration::zero() : fast_time_ + interval;
    if (fast_time_ >= kRecoveryDuration) earlier_time_ = {};
    peak_time_ = std::max(peak_time_, earlier_time_ + stall);
  }

  bool is_slow_now() const { return stall_ >= kMinSlowDuration; }
  // Zero unless a slow operation has completed recently.
  Duration get_slow_time() const { return earlier_time_ == Duration::zero() ? earlier_time_ : earlier_time_ + stall_; }
  // The longest sum so far, also of a single operation.
  Duration get_peak_time() const { return peak_time_; }

 private:
  static constexpr Duration kMinSlowDuration = std::chrono::seconds(1);
  static constexpr Duration kRecoveryDuration = std::chrono::seconds(5);

  Duration stall_{};
  Duration earlier_time_{};
  Duration fast_time_{};
  Duration peak_time_{};
};

}  // namespace libra
