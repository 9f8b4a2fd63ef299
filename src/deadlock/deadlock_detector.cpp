#include "deadlock/deadlock_detector.h"

#include <algorithm>

#include "deadlock/wait_text.h"

namespace libra {
namespace {

constexpr Duration kMinRoundInterval = std::chrono::seconds(1);
constexpr Duration kMaxRoundInterval = std::chrono::seconds(4);
// A round costs node 0 a report per waiting rank, so larger jobs have fewer rounds.
constexpr Duration kRoundIntervalPerRank = std::chrono::milliseconds(1);
// Longer than any pause or cut that is not a failure.
constexpr std::int64_t kSuspicionDurationMs = 15'000;
// Keeps a message of verdicts within the size limit. Further cycles follow in the next round.
constexpr std::size_t kMaxVerdictCount = 1500;

}  // namespace

DeadlockDetector::DeadlockDetector(DeadlockHost& host, const Placement& placement, int node_index)
    : host_(host),
      rank_count_(placement.get_rank_count()),
      monitor_(host, placement.get_first_rank(node_index), placement.get_local_rank_count(node_index)),
      tree_(host, monitor_, node_index, placement.get_node_count()),
      next_round_time_(node_index == 0 ? TimePoint::min() : TimePoint::max()) {}

void DeadlockDetector::handle_tick() {
  monitor_.handle_tick();
  if (monitor_.has_long_wait()) tree_.raise_alert();
  if (!tree_.has_alert() || host_.get_time() < next_round_time_) return;
  next_round_time_ = TimePoint::max();
  survey_waits({}, [this](Reports reports) { select_candidates(std::move(reports)); });
}

void DeadlockDetector::collect_status(ReportHandler handler) {
  tree_.start_survey({SurveyCommand::Kind::kCollectAllRanks}, std::move(handler));
}

void DeadlockDetector::survey_waits(const std::vector<int>& candidates, const ReportHandler& handler,
                                    Relaxation relaxation) {
  const WaitQuery query{candidates, {stopped_ranks_.begin(), stopped_ranks_.end()}, relaxation};
  tree_.start_survey({SurveyCommand::Kind::kCollectLongWaits, query}, [handler](Reports reports) {
    std::ranges::sort(reports, {}, &WaitReport::rank);
    handler(std::move(reports));
  });
}

void DeadlockDetector::select_candidates(Reports reports) {
  std::vector<int> candidates;
  for (const auto& entry : find_blocked_waits(reports, rank_count_, stopped_ranks_, WaitCriterion::kCertain)) {
    candidates.push_back(entry.first);
  }
  if (candidates.empty()) return warn_of_suspected_cycles(std::move(reports));
  survey_waits(candidates, [this, candidates](Reports first) {
    survey_waits(candidates, [this, candidates, earlier = std::move(first)](const Reports& later) {
      confirm_deadlock(candidates, earlier, later);
    });
  });
}

bool DeadlockDetector::is_quiescent(const Reports& earlier, const Reports& later) {
  std::uint32_t packet_balance = 0;
  const auto is_unchanged = [&](const WaitReport& first, const WaitReport& second) {
    const PacketCounts& counts = first.packet_counts;
    packet_balance += counts.sent_to_candidates - counts.received_from_candidates;
    const auto missing_count =
        static_cast<std::int32_t>(sent_by_stopped_ranks_[first.rank] - counts.received_from_stopped_ranks);
    return first.is_conclusive && second.is_conclusive && first.rank == second.rank &&
           first.activity_count == second.activity_count && missing_count <= 0 &&
           counts.sent_to_candidates == second.packet_counts.sent_to_candidates &&
           counts.received_from_candidates == second.packet_counts.received_from_candidates &&
           !counts.has_backlog_for_candidates;
  };
  return std::ranges::equal(earlier, later, is_unchanged) && packet_balance == 0;
}

void DeadlockDetector::confirm_deadlock(const std::vector<int>& candidates, const Reports& earlier,
                                        const Reports& later) {
  if (later.size() != candidates.size() || !is_quiescent(earlier, later)) return end_round();
  const BlockedWaits waits = find_blocked_waits(later, rank_count_, stopped_ranks_, WaitCriterion::kCertain);
  if (!try_relax_limits(waits, Relaxation::kCertain)) announce_deadlock(waits);
}

// Ends the round if it returns true.
bool DeadlockDetector::try_relax_limits(const BlockedWaits& waits, Relaxation relaxation) {
  std::vector<int> ranks;
  for (const auto& [rank, wait] : waits) {
    if (wait.report->is_at_envelope_limit) ranks.push_back(rank);
  }
  if (ranks.empty()) return false;
  const auto handler = [this](const Reports&) { end_round(); };
  survey_waits(ranks, handler, relaxation);
  return true;
}

// A rank that waits for a stopped rank gets the error of that rank.
void DeadlockDetector::announce_deadlock(const BlockedWaits& waits) {
  SurveyCommand command{SurveyCommand::Kind::kRecordVerdicts};
  for (auto& [cycle, ranks] : group_by_cycle(waits)) {
    if (command.verdicts.size() == kMaxVerdictCount) break;
    const bool is_new = !stopped_ranks_.contains(cycle[0]);
    const std::string text = is_new ? format_deadlock_error(cycle, waits) : stopped_rank_errors_.at(cycle[0]);
    if (is_new) host_.print_diagnostic(text + format_cycle_details(cycle, waits));
    for (const int rank : ranks) mark_stopped(*waits.at(rank).report, text);
    command.verdicts.push_back({text, std::move(ranks)});
  }
  tree_.start_survey(command, [this](const Reports&) {
    tree_.start_survey({SurveyCommand::Kind::kRaiseVerdicts}, [this](const Reports&) { end_round(); });
  });
}

void DeadlockDetector::mark_stopped(const WaitReport& report, const std::string& text) {
  stopped_ranks_.insert(report.rank);
  stopped_rank_errors_[report.rank] = text;
  for (const auto& [peer, count] : report.packet_counts.sent_to_other_ranks) sent_by_stopped_ranks_[peer] += count;
}

void DeadlockDetector::warn_of_suspected_cycles(Reports reports) {
  std::erase_if(reports, [](const WaitReport& report) {
    return std::min(report.duration_ms, report.stall_ms) < kSuspicionDurationMs;
  });
  const BlockedWaits waits = find_blocked_waits(reports, rank_count_, {}, WaitCriterion::kSuspected);
  if (try_relax_limits(waits, Relaxation::kSuspected)) return;
  for (const WaitCycle& entry : group_by_cycle(waits)) {
    if (!suspected_cycles_.insert(entry.cycle).second) continue;
    host_.print_diagnostic("warning: suspected " + format_deadlock_error(entry.cycle, waits) +
                           format_cycle_details(entry.cycle, waits));
  }
  end_round();
}

void DeadlockDetector::end_round() {
  next_round_time_ =
      host_.get_time() + std::clamp(kRoundIntervalPerRank * rank_count_, kMinRoundInterval, kMaxRoundInterval);
}

}  // namespace libra
