#pragma once

#include <map>

#include "agent/routing/host_segments.h"
#include "profile/job_profile.h"

namespace libra {

// Collects the share of one node and one attempt in mpiexec --report.
class AttemptProfiler {
 public:
  // `job_start_time` is the start of this agent's first attempt.
  explicit AttemptProfiler(TimePoint job_start_time) : job_start_time_(job_start_time) {}

  void handle_checkpoint_confirmed() { save_time_ = Clock::now(); }

  // The ranks are frozen, and have been for `stall_time`.
  void record_image_stall(const HostSegments& segments, Duration stall_time) {
    for (int index = 0; index < segments.get_local_rank_count(); ++index)
      stall_times_[{index, segments.get_rank_status(index).meter.get_activity()}] += stall_time;
  }

  // The ranks must have ended.
  AttemptProfile create_profile(const HostSegments& segments, int node_number, const std::string& host_name) const {
    std::vector<RankMeter> meters(segments.get_local_rank_count());
    for (int index = 0; index < std::ssize(meters); ++index) meters[index] = segments.get_rank_status(index).meter;
    for (const auto& [key, time] : stall_times_) meters[key.first].charge_to_checkpoints(key.second, time);
    AttemptProfile profile = create_node_profile(node_number, host_name, segments.get_first_rank(), meters);
    profile.node_count = segments.get_configuration().placement.get_node_count();
    const TimePoint now = Clock::now();
    profile.elapsed_s = convert_to_seconds(now - start_time_);
    profile.job_elapsed_s = convert_to_seconds(now - job_start_time_);
    profile.unsaved_s = convert_to_seconds(now - save_time_);
    return profile;
  }

 private:
  TimePoint job_start_time_;
  TimePoint start_time_ = Clock::now();
  TimePoint save_time_ = start_time_;
  std::map<std::pair<int, Activity>, Duration> stall_times_;  // by local index and interrupted activity
};

}  // namespace libra
