// Chooses which member coordinates. It aims at one coordinator per side of a partition, and guarantees at least one.
//
// A member that needs a coordinator asks the lowest member index that has not exited. If no poll follows and it has
// lost its lower neighbors, it takes over after a random delay. The delay's density grows exponentially, so that of n
// members only O(1) start before the first one's poll arrives. Of two coordinators that hear each other, the lower
// index continues.
#pragma once

#include <cmath>

#include "membership/agent_runtime.h"

namespace libra::membership {

class Election {
 public:
  Election(AgentRuntime& runtime, int member_count) : runtime_(runtime), member_count_(member_count) {}

  void record_poll(int coordinator_index) {
    const std::optional<int> current_index = find_coordinator();
    if (current_index && *current_index < coordinator_index) return;
    coordinator_index_ = coordinator_index;
    poll_time_ = runtime_.get_time();
  }

  void record_quorum(int coordinator_index) {
    quorum_holder_index_ = coordinator_index;
    quorum_time_ = runtime_.get_time();
  }

  // Whether another coordinator than `coordinator_index` has had a quorum recently. A give-up repeats for one timeout.
  bool has_other_quorum(int coordinator_index) const {
    return quorum_holder_index_ && quorum_holder_index_ != coordinator_index &&
           runtime_.get_elapsed(quorum_time_) < 2 * runtime_.get_silence_limit();
  }

  // Returns the other member that has recently polled this one and hears its replies.
  std::optional<int> find_coordinator() const {
    return runtime_.get_elapsed(poll_time_) < 2 * runtime_.get_tick() ? coordinator_index_ : std::nullopt;
  }

  // Call once per tick. Returns whether this member should start to coordinate.
  bool check_takeover(bool is_candidate) {
    if (!is_candidate) {
      takeover_time_.reset();
      return false;
    }
    if (!takeover_time_) {
      const double fraction = 1 + std::log(runtime_.draw_fraction()) / std::log(member_count_ + 1);
      const double tick_count = 1 + 3 * std::max(fraction, 0.0);
      takeover_time_ = runtime_.get_time() + std::chrono::duration_cast<Duration>(runtime_.get_tick() * tick_count);
    }
    return runtime_.get_time() >= *takeover_time_;
  }

 private:
  AgentRuntime& runtime_;
  int member_count_;
  std::optional<int> coordinator_index_;
  TimePoint poll_time_;
  std::optional<TimePoint> takeover_time_;
  std::optional<int> quorum_holder_index_;
  TimePoint quorum_time_;
};

}  // namespace libra::membership
