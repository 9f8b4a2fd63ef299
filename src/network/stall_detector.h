// Decides when a link should try to replace an open connection.
//
// A receiver acknowledges any input, even part of a frame, within 200 ms, so a slow connection is never silent. One
// that is silent for 1 s while messages are unacknowledged is cut, or TCP has backed off, or the peer is paused. The
// old connection stays in use until a new one is authenticated, so a false suspicion costs little.
#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace libra {

class StallDetector {
 public:
  // Messages are unacknowledged.
  void start_waiting(TimePoint now) {
    if (!wait_start_) wait_start_ = now;
  }

  void record_acknowledgement(TimePoint now, bool is_complete) {
    wait_start_ = is_complete ? std::nullopt : std::optional(now);
    timeout_ = kMinTimeout;
  }

  void record_input(TimePoint now) { last_input_time_ = now; }

  // If the replaced connection never answered, the peer is slow rather than cut off and gets more time.
  void record_connection(bool replaces_silent_connection) {
    wait_start_.reset();
    if (replaces_silent_connection) timeout_ = std::min(2 * timeout_, kMaxTimeout);
  }

  // Input does not count while TCP's output is stalled, because the two directions recover independently.
  bool is_stalled(TimePoint now, bool is_tcp_stalled) const {
    return wait_start_ && now - *wait_start_ >= timeout_ && (is_tcp_stalled || now - last_input_time_ >= timeout_);
  }

  std::optional<TimePoint> get_check_time(TimePoint now) const {
    if (!wait_start_) return std::nullopt;
    return *wait_start_ + timeout_ > now ? *wait_start_ + timeout_ : now + kCheckInterval;
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::seconds(1);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(4);
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(100);

  std::optional<TimePoint> wait_start_;
  TimePoint last_input_time_;
  Duration timeout_ = kMinTimeout;
};

}  // namespace libra
