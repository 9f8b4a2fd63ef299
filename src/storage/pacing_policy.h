// Selects the pace of one transfer on one node, so that it uses the time in which the ranks leave a core idle.
//
// The transfer runs at full speed from a deadline on. All nodes reach it at about the same time, so the work that has
// not fitted into idle time delays the job once, and not node after node. journal/save-pacing.md has the measurements.
#pragma once

#include "base/clock.h"
#include "storage/pace.h"

namespace libra::storage {

// The longest time for which a transfer of `byte_count` bytes per node waits for idle time. Zero means no pacing.
Duration compute_pacing_duration(std::uint64_t byte_count, Duration max_duration);

class PacingPolicy {
 public:
  // Unless it `expects_idle_time`, a node that finds almost none does not wait for the deadline.
  explicit PacingPolicy(Duration duration, bool expects_idle_time = false)
      : duration_(duration), expects_idle_time_(expects_idle_time) {}

  // The sample stands for the last `interval`.
  Pace record_sample(bool has_idle_core, Duration interval);
  // The pace is Pace::kFullSpeed from now on.
  bool has_ended() const;
  // The ranks have hardly worked since the start, so they probably wait for the transfer.
  bool is_awaited() const { return 10 * busy_time_ < elapsed_time_; }
  Duration get_elapsed_time() const { return elapsed_time_; }

 private:
  Duration duration_;
  bool expects_idle_time_;
  Duration elapsed_time_{};
  Duration busy_time_{};
  Duration paused_time_{};
  Duration idle_streak_{};  // since the last sample without an idle core
};

}  // namespace libra::storage
