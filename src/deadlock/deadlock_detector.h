// One node's part of deadlock detection, for one attempt. It does no I/O of its own.
//
// After an alert, node 0 surveys the long waits. If some ranks cannot be released, it surveys those candidates twice
// more. If each is still in the same wait with the same packet counts, and the packets sent among them equal those
// received, then between the two surveys all were blocked with nothing in flight, and they stay blocked.
// The loss of node 0 needs no handling here: it fails the attempt.
#pragma once

#include "base/placement.h"
#include "deadlock/stopped_ranks.h"
#include "deadlock/survey_tree.h"
#include "deadlock/wait_graph.h"

namespace libra {

class DeadlockDetector {
 public:
  DeadlockDetector(DeadlockHost& host, const Placement& placement, int node_index);

  // Call it every kDeadlockTickInterval.
  void handle_tick();
  void handle_message(ByteView message) { tree_.handle_message(message); }
  void handle_report(WaitReport report) { monitor_.handle_report(std::move(report)); }
  // The node to which this one, which is not node 0, sends its alerts.
  int get_parent_node() const { return tree_.get_parent(0); }
  // Gathers a report of every rank of the job. Any node can ask.
  void collect_status(ReportHandler handler);

 private:
  using Reports = std::vector<WaitReport>;

  void survey_waits(const std::vector<int>& candidates, const ReportHandler& handler);
  BlockedWaits find_certain_waits(const Reports& reports) const;
  void select_candidates(Reports reports);
  void survey_candidates(const BlockedWaits& waits);
  void confirm_deadlock(std::size_t candidate_count, const Reports& earlier, Reports later);
  void announce_deadlock(const std::vector<WaitCycle>& cycles, const BlockedWaits& waits,
                         const Reports& active_reports = {});
  void note_inactive_cycle(Reports reports);
  void warn_of_suspected_cycles(Reports reports);
  void end_round();

  DeadlockHost& host_;
  const int rank_count_;
  RankMonitor monitor_;
  SurveyTree tree_;
  TimePoint next_round_time_;  // the maximum during a round and on other nodes than node 0
  StoppedRanks stopped_ranks_;
  std::vector<std::uint64_t> awaited_contexts_;              // as of the previous round
  std::vector<PersistentCallKey> awaited_persistent_calls_;  // likewise
  std::vector<LockKey> awaited_locks_;                       // likewise
  bool has_printed_note_ = false;
  std::set<std::vector<int>> suspected_cycles_;
};

}  // namespace libra
