#include "agent/monitoring/attempt_profiler.h"

#include "agent/monitoring/link_statistics.h"

namespace libra {

ProgressMark AttemptProfiler::mark_progress(const HostSegments& segments) {
  return {Clock::now(), segments.get_rank_status(0).activity_count.load()};
}

void AttemptProfiler::record_image_stall(const HostSegments& segments, Duration stall_time) {
  for (int index = 0; index < segments.get_local_rank_count(); ++index)
    stall_times_[{index, segments.get_rank_status(index).meter.get_activity()}] += stall_time;
}

AttemptProfile AttemptProfiler::create_profile(const HostSegments& segments, const Roster& roster,
                                               Duration frozen_time) const {
  const TimePoint now = Clock::now();
  std::vector<RankMeter> meters(segments.get_local_rank_count());
  TimePoint run_start_time = now;
  for (int index = 0; index < std::ssize(meters); ++index) {
    meters[index] = segments.get_rank_status(index).meter;
    meters[index].stop_after_exit(now);  // of a rank that the next attempt adopts
    meters[index].remove_time(meters[index].get_activity(), frozen_time);
    if (meters[index].has_started()) run_start_time = std::min(run_start_time, meters[index].get_start_time());
  }
  for (const auto& [key, time] : stall_times_) meters[key.first].charge_to_checkpoints(key.second, time);
  const int node_index = segments.get_configuration().node_index;
  AttemptProfile profile = create_node_profile(roster.node_numbers[node_index], roster.nodes[node_index].host_name,
                                               segments.get_first_rank(), meters);
  profile.node_count = static_cast<int>(roster.nodes.size());
  profile.elapsed_s = convert_to_seconds(now - start_time_);
  profile.job_elapsed_s = convert_to_seconds(now - job_start_time_);
  profile.unsaved_s = convert_to_seconds(now - saves_.get_saved_time().value_or(start_time_));
  profile.preparation_s = convert_to_seconds(std::max(run_start_time, start_time_) - start_time_);
  profile.saves = saves_.create_profile();
  profile.move_pause = move_pause_;
  profile.slow_hosts = slow_hosts_;
  profile.set_links(measure_links(roster, node_index, profile.job_elapsed_s));
  return profile;
}

}  // namespace libra
