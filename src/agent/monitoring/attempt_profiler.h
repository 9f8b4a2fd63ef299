#pragma once

#include <map>

#include "agent/routing/host_segments.h"
#include "membership/job.h"

namespace libra {

// Collects the share of one node and one attempt in mpiexec --report.
class AttemptProfiler {
 public:
  // `job_start_time` is the start of this agent's first attempt.
  explicit AttemptProfiler(TimePoint job_start_time) : job_start_time_(job_start_time) {}

  void handle_save_started() { save_start_time_ = Clock::now(); }
  void handle_checkpoint_confirmed();
  // The ranks are frozen, and have been for `stall_time`.
  void record_image_stall(const HostSegments& segments, Duration stall_time);
  void record_move_pause(const MovePause& pause) { move_pause_ = pause; }
  void record_slow_host(SlowHostProfile host) { slow_hosts_.push_back(std::move(host)); }

  // The ranks must have ended.
  AttemptProfile create_profile(const HostSegments& segments, const Roster& roster) const;

 private:
  TimePoint job_start_time_;
  TimePoint start_time_ = Clock::now();
  TimePoint save_time_ = start_time_;
  std::optional<TimePoint> save_start_time_;
  SaveProfile saves_;
  MovePause move_pause_;
  std::vector<SlowHostProfile> slow_hosts_;
  std::map<std::pair<int, Activity>, Duration> stall_times_;  // by local index and interrupted activity
};

}  // namespace libra
