#pragma once

#include <atomic>

#include "process/observer_timer.h"

namespace libra {

// Measures, on the thread of one loop, how long the thread of another has made no progress. A task that it posts there
// counts as progress, and so does each call of record_progress() from within a long task.
class StallMeter {
 public:
  StallMeter(EventLoop& observer_loop, EventLoop& observed_loop, Duration interval)
      : timer_(observer_loop, std::min(interval, kMaxInterval), [this, &observed_loop](Duration observed_time) {
          const bool has_progressed = has_progressed_.exchange(false);
          stall_duration_ = has_progressed ? Duration::zero() : stall_duration_ + observed_time;
          if (has_progressed) observed_loop.post([this] { record_progress(); });
        }) {}

  // Thread-safe.
  void record_progress() { has_progressed_ = true; }
  Duration get_stall_duration() const { return stall_duration_; }

 private:
  // Resolves the operations that a SlowDiskMeter counts.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(250);

  std::atomic<bool> has_progressed_ = true;
  Duration stall_duration_{};
  ObserverTimer timer_;
};

}  // namespace libra
