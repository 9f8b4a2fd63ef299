#include "agent/ranks/heartbeat_monitor.h"

#include <unistd.h>

#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {
namespace {

constexpr int kObservationsPerTimeout = 25;
constexpr Duration kMaxObservationInterval = std::chrono::milliseconds(400);
constexpr Duration kWrapperExitTimeout = std::chrono::seconds(1);
constexpr Duration kNoTimeout = Duration::max();

Duration get_observation_interval(Duration timeout) {
  return std::min(timeout / kObservationsPerTimeout, kMaxObservationInterval);
}

}  // namespace

// Wake-ups are most of an idle rank's cost. A longer interval would let report_silent_ranks() name a rank after a pause
// of 8 s at the default timeout.
int select_heartbeat_interval_ms(double failure_timeout_s) {
  return static_cast<int>(std::clamp(1000 * failure_timeout_s / 30, 200.0, 1000.0));
}

HeartbeatMonitor::HeartbeatMonitor(EventLoop& loop, const HostSegments& segments, const RankProcesses& processes,
                                   const NodeLease& lease, Duration timeout, Handlers handlers)
    : segments_(segments),
      processes_(processes),
      lease_(lease),
      timeout_(timeout == Duration::zero() ? kNoTimeout : timeout),
      handlers_(std::move(handlers)),
      timer_(loop, get_observation_interval(timeout_), [this](Duration time) { observe_ranks(time); }) {}

void HeartbeatMonitor::observe_ranks(Duration observed_time) {
  Duration longest_silence{};
  bool has_long_pause_ended = false;
  std::map<int, RankExit> slow_exits;
  for (auto& [local_index, observation] : ranks_) {
    const Duration previous_silence = observation.silence;
    observe_rank(local_index, observation, observed_time);
    // The observations miss up to one interval at each end of a pause.
    const bool has_resumed = observation.silence == Duration::zero() && is_silence_counted() &&
                             previous_silence > timeout_ - 2 * get_observation_interval(timeout_);
    if (has_resumed) observation.silence = previous_silence + observed_time;
    if (const std::optional<RankExit> rank_exit = find_slow_exit(local_index, observation)) {
      slow_exits[local_index] = *rank_exit;
    } else {
      longest_silence = std::max(longest_silence, observation.silence);
      has_long_pause_ended |= has_resumed;
    }
  }
  for (const auto& [local_index, rank_exit] : slow_exits) {
    remove_rank(local_index);
    handlers_.on_slow_exit(local_index, rank_exit);
  }
  if (longest_silence > timeout_ || has_long_pause_ended) report_silent_ranks(longest_silence);
}

void HeartbeatMonitor::observe_rank(int local_index, Observation& observation, Duration observed_time) const {
  const RankStatus& status = segments_.get_rank_status(local_index);
  if (const std::uint64_t count = status.heartbeat_count.load(); count != observation.heartbeat_count) {
    observation = {count};
    return;
  }
  observation.time_without_heartbeat += observed_time;
  // An image excuses a rank, but not a signal that has stopped it.
  if (segments_.are_ranks_frozen() && is_silence_counted() && !is_process_stopped(processes_.get_pid(local_index)))
    return;
  const bool is_silent = is_silence_counted() && (status.phase.load() == RankPhase::kRunning ||
                                                  is_process_stopped(processes_.get_pid(local_index)));
  observation.silence = is_silent ? observation.silence + observed_time : Duration::zero();
}

// A wrapper script whose program has ended gets a moment to exit with that program's status. Where the kernel does not
// list children, a paused program in a container looks the same, so it gets the timeout.
std::optional<RankExit> HeartbeatMonitor::find_slow_exit(int local_index, const Observation& observation) const {
  if (observation.time_without_heartbeat < 2 * get_heartbeat_interval()) return std::nullopt;
  const RankStatus& status = segments_.get_rank_status(local_index);
  const pid_t pid = processes_.get_pid(local_index);
  const std::optional<RankExit> rank_exit = find_exit_in_progress(pid, status);
  const bool is_overdue = observation.silence > timeout_ || (observation.time_without_heartbeat > kWrapperExitTimeout &&
                                                             !read_children_files(::getpid()).empty());
  if (!rank_exit && is_overdue && has_mpi_process_ended(pid, status)) return RankExit();
  return rank_exit;
}

Duration HeartbeatMonitor::get_heartbeat_interval() const {
  return std::chrono::milliseconds(segments_.get_configuration().heartbeat_interval_ms);
}

// Ranks that were paused at the same moment differ by the phase of their heartbeats and by one observation.
void HeartbeatMonitor::report_silent_ranks(Duration silence) {
  const Duration tolerance = std::min(get_heartbeat_interval() + 2 * get_observation_interval(timeout_), timeout_ / 2);
  std::vector<int> local_indices;
  for (const auto& [local_index, observation] : ranks_) {
    if (observation.silence > timeout_ - tolerance) local_indices.push_back(local_index);
  }
  for (const int local_index : local_indices) remove_rank(local_index);
  handlers_.on_silence(local_indices, silence);
}

}  // namespace libra
