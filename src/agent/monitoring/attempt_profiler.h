#pragma once

#include <map>

#include "agent/routing/host_segments.h"
#include "membership/job.h"
#include "profile/save_meter.h"

namespace libra {

// Collects the share of one node and one attempt in mpiexec --report.
class AttemptProfiler {
 public:
  // `job_start_time` is the start of this agent's first attempt.
  explicit AttemptProfiler(TimePoint job_start_time) : job_start_time_(job_start_time) {}

  void handle_save_started(const HostSegments& segments) { saves_.record_start(mark_progress(segments)); }
  void handle_checkpoint_confirmed(const HostSegments& segments) {
    saves_.record_confirmation(mark_progress(segments));
  }
  // The ranks are frozen, and have been for `stall_time`.
  void record_image_stall(const HostSegments& segments, Duration stall_time);
  void record_move_pause(const MovePause& pause) { move_pause_ = pause; }
  void record_slow_host(SlowHostProfile host) { slow_hosts_.push_back(std::move(host)); }

  // The ranks must have ended, or have been frozen for a move for the last `frozen_time`.
  AttemptProfile create_profile(const HostSegments& segments, const Roster& roster, Duration frozen_time) const;

 private:
  static ProgressMark mark_progress(const HostSegments& segments);

  TimePoint job_start_time_;
  TimePoint start_time_ = Clock::now();
  SaveMeter saves_;
  MovePause move_pause_;
  std::vector<SlowHostProfile> slow_hosts_;
  std::map<std::pair<int, Activity>, Duration> stall_times_;  // by local index and interrupted activity
};

}  // namespace libra
