#include "agent/heartbeat_monitor.h"

namespace libra {
namespace {

constexpr int kObservationsPerTimeout = 25;

}  // namespace

// Wake-ups are most of an idle rank's cost. A longer interval would let report_silent_ranks() name a rank after a pause
// of 8 s at the default timeout.
int select_heartbeat_interval_ms(double failure_timeout_s) {
  return static_cast<int>(std::clamp(1000 * failure_timeout_s / 30, 200.0, 1000.0));
}

HeartbeatMonitor::HeartbeatMonitor(EventLoop& loop, const NodeSegment& segment, const RankProcesses& processes,
                                   const NodeLease& lease, Duration timeout, SilenceHandler on_silence)
    : segment_(segment), processes_(processes), lease_(lease), timeout_(timeout), on_silence_(std::move(on_silence)) {
  if (timeout == Duration::zero()) return;
  timer_.emplace(loop, timeout / kObservationsPerTimeout, [this](Duration time) { observe_ranks(time); });
}

void HeartbeatMonitor::observe_ranks(Duration observed_time) {
  Duration longest_silence{};
  for (auto& [local_index, observation] : ranks_) {
    const bool is_active = observe_activity(local_index, observation) || is_suspended_ || !lease_.is_valid();
    observation.silence = is_active ? Duration::zero() : observation.silence + observed_time;
    longest_silence = std::max(longest_silence, observation.silence);
  }
  if (longest_silence > timeout_) report_silent_ranks(longest_silence);
}

bool HeartbeatMonitor::observe_activity(int local_index, Observation& observation) const {
  const RankStatus& status = segment_.get_rank_status(local_index);
  const std::uint64_t heartbeat_count = status.heartbeat_count.load();
  if (std::exchange(observation.heartbeat_count, heartbeat_count) != heartbeat_count) return true;
  return status.phase.load() != RankPhase::kRunning && !processes_.is_stopped(local_index);
}

// Ranks that were paused at the same moment differ by the phase of their heartbeats and by one observation.
void HeartbeatMonitor::report_silent_ranks(Duration silence) {
  const std::chrono::milliseconds interval(segment_.get_configuration().heartbeat_interval_ms);
  const Duration tolerance = std::min(interval + 2 * timeout_ / kObservationsPerTimeout, timeout_ / 2);
  std::vector<int> local_indices;
  for (const auto& [local_index, observation] : ranks_) {
    if (observation.silence > timeout_ - tolerance) local_indices.push_back(local_index);
  }
  for (const int local_index : local_indices) remove_rank(local_index);
  on_silence_(local_indices, silence);
}

}  // namespace libra
