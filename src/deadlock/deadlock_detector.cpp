#include "deadlock/deadlock_detector.h"

#include <algorithm>

#include "deadlock/absent_ranks.h"
#include "deadlock/wait_text.h"

namespace libra {
namespace {

constexpr Duration kMinRoundInterval = std::chrono::seconds(1);
constexpr Duration kMaxRoundInterval = std::chrono::seconds(4);
// A round costs node 0 a report per waiting rank, so larger jobs have fewer rounds.
constexpr Duration kRoundIntervalPerRank = std::chrono::milliseconds(1);
// With the first query and the interval of the rounds, the note comes within 30 s.
constexpr std::int64_t kNoteDurationMs = 20'000;
// These keep the messages within the size limit, half of which the ranks of a job of 131,072 can take.
constexpr std::size_t kMaxVerdictCount = 900;
constexpr std::size_t kMaxContextCount = 256;
constexpr std::size_t kMaxPersistentCallCount = 256;
constexpr std::size_t kMaxLockCount = 1024;

// The communicators of the collective calls that ranks wait in.
std::vector<std::uint64_t> list_awaited_contexts(const std::vector<WaitReport>& reports) {
  std::set<std::uint64_t> contexts;
  for (const WaitReport& report : reports) {
    for (const WaitEdge* edge : report.list_call_edges()) {
      if (edge->required_sequence && contexts.size() < kMaxContextCount) contexts.insert(edge->context);
    }
  }
  return {contexts.begin(), contexts.end()};
}

std::vector<PersistentCallKey> list_awaited_persistent_calls(const std::vector<WaitReport>& reports) {
  std::set<PersistentCallKey> calls;
  for (const WaitReport& report : reports) {
    for (const WaitEdge* edge : report.list_call_edges()) {
      if (edge->required_sequence && edge->required_execution_index && calls.size() < kMaxPersistentCallCount)
        calls.emplace(edge->context, *edge->required_sequence);
    }
  }
  return {calls.begin(), calls.end()};
}

std::vector<LockKey> list_awaited_locks(const std::vector<WaitReport>& reports) {
  std::set<LockKey> locks;
  for (const WaitReport& report : reports) {
    for (const WaitEdge* edge : report.list_call_edges()) {
      if (is_lock_wait(edge->window_wait) && locks.size() < kMaxLockCount) locks.emplace(edge->context, edge->peer);
    }
  }
  return {locks.begin(), locks.end()};
}

bool is_unchanged(const WaitReport& earlier, const WaitReport& later) {
  const PacketCounts& counts = earlier.packet_counts;
  return earlier.is_conclusive && later.is_conclusive && earlier.activity_count == later.activity_count &&
         counts.sent_to_candidates == later.packet_counts.sent_to_candidates &&
         counts.received_from_candidates == later.packet_counts.received_from_candidates &&
         !counts.has_backlog_for_candidates;
}

bool is_stalled(const WaitReport& report) {
  return std::min(report.duration_ms, report.stall_ms) >= kSuspicionDurationMs;
}

// A rank that computes and listens to MPI_ANY_SOURCE waits for nobody.
bool is_inactive(const WaitReport& report) {
  return std::min(report.duration_ms, report.inactive_ms) >= kNoteDurationMs &&
         (is_stalled(report) || !std::ranges::all_of(report.list_call_edges(), &WaitEdge::is_wildcard));
}

// Servers that probe each other are idle and not blocked while they also probe a rank that runs.
bool is_idle_server_cycle(const std::vector<int>& cycle, const BlockedWaits& waits) {
  const auto probes_running_rank = [&](int rank) {
    return std::ranges::any_of(waits.at(rank).report->list_call_edges(),
                               [&](const WaitEdge* edge) { return edge->peer >= 0 && !waits.contains(edge->peer); });
  };
  return std::ranges::all_of(cycle, [&](int rank) { return waits.at(rank).report->is_probing_several_sources; }) &&
         std::ranges::any_of(cycle, probes_running_rank);
}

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

void DeadlockDetector::survey_waits(const std::vector<int>& candidates, const ReportHandler& handler) {
  const std::set<int>& stopped_ranks = stopped_ranks_.get_ranks();
  const WaitQuery query{candidates,
                        {stopped_ranks.begin(), stopped_ranks.end()},
                        awaited_contexts_,
                        awaited_persistent_calls_,
                        awaited_locks_};
  tree_.start_survey({SurveyCommand::Kind::kCollectLongWaits, query}, [this, handler](Reports reports) {
    std::erase_if(reports,
                  [&](const WaitReport& report) { return stopped_ranks_.may_reach(report, host_.get_time()); });
    std::ranges::sort(reports, {}, &WaitReport::rank);
    handler(std::move(reports));
  });
}

BlockedWaits DeadlockDetector::find_certain_waits(const Reports& reports) const {
  return find_blocked_waits(reports, rank_count_, stopped_ranks_.get_ranks(), WaitCriterion::kCertain);
}

void DeadlockDetector::select_candidates(Reports reports) {
  const BlockedWaits waits = find_certain_waits(reports);
  if (!waits.empty()) return survey_candidates(waits);
  awaited_contexts_ = list_awaited_contexts(reports);
  awaited_persistent_calls_ = list_awaited_persistent_calls(reports);
  awaited_locks_ = list_awaited_locks(reports);
  warn_of_suspected_cycles(std::move(reports));
}

void DeadlockDetector::survey_candidates(const BlockedWaits& waits) {
  std::vector<int> candidates;
  for (const auto& entry : waits) candidates.push_back(entry.first);
  survey_waits(candidates, [this, candidates](Reports first) {
    survey_waits(candidates, [this, count = candidates.size(), earlier = std::move(first)](Reports later) {
      confirm_deadlock(count, earlier, std::move(later));
    });
  });
}

// A candidate that was silent or has changed counts as running. The packet counts are sums over all candidates, so the
// ranks that are blocked without it are surveyed again.
void DeadlockDetector::confirm_deadlock(std::size_t candidate_count, const Reports& earlier, Reports later) {
  std::erase_if(later, [&](const WaitReport& report) {
    const auto first = std::ranges::lower_bound(earlier, report.rank, {}, &WaitReport::rank);
    return first == earlier.end() || first->rank != report.rank || !is_unchanged(*first, report);
  });
  const BlockedWaits waits = find_certain_waits(later);
  if (waits.empty()) return end_round();
  if (waits.size() < candidate_count) return survey_candidates(waits);
  std::uint32_t packet_balance = 0;
  for (const WaitReport& report : later) {
    packet_balance += report.packet_counts.sent_to_candidates - report.packet_counts.received_from_candidates;
  }
  if (packet_balance != 0) return end_round();
  announce_deadlock(group_by_cycle(waits), waits);
}

// A rank that waits for a stopped rank gets the error of that rank.
void DeadlockDetector::announce_deadlock(const std::vector<WaitCycle>& cycles, const BlockedWaits& waits,
                                         const Reports& active_reports) {
  SurveyCommand command{SurveyCommand::Kind::kRecordVerdicts};
  for (const WaitCycle& entry : cycles) {
    const auto& [cycle, ranks] = entry;
    if (command.verdicts.size() == kMaxVerdictCount) {
      tree_.start_survey(command, [](const Reports&) {});  // Every node runs the commands in order.
      command.verdicts.clear();
    }
    const bool is_new = !stopped_ranks_.get_ranks().contains(cycle[0]);
    const std::string text =
        is_new ? format_deadlock_error(entry, waits, active_reports) : stopped_ranks_.get_error(cycle[0]);
    if (is_new) host_.print_diagnostic(text + format_cycle_details(cycle, waits));
    for (const int rank : ranks) stopped_ranks_.add_rank(*waits.at(rank).report, text);
    command.verdicts.push_back({text, ranks});
  }
  tree_.start_survey(command, [this](const Reports&) {
    tree_.start_survey({SurveyCommand::Kind::kRaiseVerdicts}, [this](const Reports&) { end_round(); });
  });
}

// A loop that computes between its tests may be correct, so it gets no warning, and a job gets only one note.
void DeadlockDetector::note_inactive_cycle(Reports reports) {
  std::erase_if(reports, std::not_fn(is_inactive));
  const BlockedWaits waits = find_blocked_waits(reports, rank_count_, {}, WaitCriterion::kSuspected);
  for (const WaitCycle& entry : group_by_cycle(waits)) {
    const auto is_computing = [&](int rank) { return !is_stalled(*waits.at(rank).report); };
    if (suspected_cycles_.contains(entry.cycle) || std::ranges::none_of(entry.cycle, is_computing) ||
        is_idle_server_cycle(entry.cycle, waits))
      continue;
    host_.print_diagnostic(format_text(
        "note: these ranks use CPU time, but have completed no operation for {} s; possible {}{}",
        kNoteDurationMs / 1000, format_deadlock_error(entry, waits), format_cycle_details(entry.cycle, waits)));
    has_printed_note_ = true;
    return;
  }
}

void DeadlockDetector::warn_of_suspected_cycles(Reports reports) {
  if (!has_printed_note_ && std::ranges::any_of(reports, is_inactive)) note_inactive_cycle(reports);
  Reports active_reports;
  std::ranges::copy_if(reports, std::back_inserter(active_reports), std::not_fn(is_stalled));
  std::erase_if(reports, std::not_fn(is_stalled));
  const BlockedWaits waits = find_blocked_waits(reports, rank_count_, {}, WaitCriterion::kSuspected);
  const std::vector<WaitCycle> cycles = group_by_cycle(waits);
  if (std::ranges::any_of(
          cycles, [&](const WaitCycle& entry) { return AbsentRanks::find(entry.ranks, waits).has_timed_out(); })) {
    std::ranges::copy_if(reports, std::back_inserter(active_reports),
                         [&](const WaitReport& report) { return !waits.contains(report.rank); });
    return announce_deadlock(cycles, waits, active_reports);
  }
  for (const WaitCycle& entry : cycles) {
    if (is_idle_server_cycle(entry.cycle, waits) || !suspected_cycles_.insert(entry.cycle).second) continue;
    host_.print_diagnostic("warning: suspected " + format_deadlock_error(entry, waits) +
                           format_cycle_details(entry.cycle, waits));
  }
  end_round();
}

void DeadlockDetector::end_round() {
  next_round_time_ =
      host_.get_time() + std::clamp(kRoundIntervalPerRank * rank_count_, kMinRoundInterval, kMaxRoundInterval);
}

}  // namespace libra
