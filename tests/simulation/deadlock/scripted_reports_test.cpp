// Runs the detector of one node beside ranks whose reports the test sets.
#include <gtest/gtest.h>

#include "deadlock/clause_compaction.h"
#include "deadlock/deadlock_detector.h"
#include "deadlock/status_text.h"

namespace libra {
namespace {

using namespace std::chrono_literals;

class ScriptedNode final : public DeadlockHost {
 public:
  struct Rank {
    std::vector<WaitClause> clauses;
    bool is_conclusive = true;
    bool has_staged_any = false;
    bool is_receiving_data = false;
    bool ignores_confirmation = false;
    bool is_in_checkpoint_call = false;
    Duration answer_delay{};
    Duration confirmation_delay{};
    std::map<int, std::uint32_t> sent_counts;
    std::map<int, std::uint32_t> received_counts;
  };

  explicit ScriptedNode(int rank_count)
      : ranks(rank_count), detector_(*this, Placement::create_even(rank_count, 1), 0) {}

  void add_pair_cycle(int first_rank) {
    ranks[first_rank].clauses = {{{.peer = first_rank + 1}}};
    ranks[first_rank + 1].clauses = {{{.peer = first_rank}}};
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kDeadlockTickInterval) {
      detector_.handle_tick();
      while (!queries_.empty() && queries_.begin()->first <= now_) {
        const auto [rank, query] = queries_.extract(queries_.begin()).mapped();
        detector_.handle_report(create_report(rank, query));
      }
    }
  }

  std::vector<Rank> ranks;
  std::set<int> deadlocked_ranks;
  std::string diagnostics;

 private:
  WaitReport create_report(int rank, const WaitQuery& query) const {
    const Rank& state = ranks[rank];
    WaitReport report{rank, 1, 0, "MPI_Wait", state.is_conclusive, state.clauses};
    if (state.ignores_confirmation && !query.candidates.empty()) report.is_conclusive = false;
    for (const auto& [peer, count] : state.sent_counts) report.packet_counts.add_peer(query, peer, count, 0, false);
    for (const auto& [peer, count] : state.received_counts) report.packet_counts.add_peer(query, peer, 0, count, false);
    report.stall_ms = report.inactive_ms = state.is_receiving_data ? 0 : (now_ - TimePoint()) / 1ms;
    report.has_staged_any = state.has_staged_any;
    report.is_in_checkpoint_call = state.is_in_checkpoint_call;
    report.checkpoint_sequence = state.is_in_checkpoint_call ? 1 : 0;
    return report;
  }

  TimePoint get_time() override { return now_; }
  void send_message(int /*node_index*/, const Bytes& /*message*/) override { ADD_FAILURE() << "there is one node"; }
  std::uint64_t read_activity_count(int /*rank*/) override { return 1; }
  void query_rank(int rank, const WaitQuery& query) override {
    const Duration delay = query.candidates.empty() ? ranks[rank].answer_delay : ranks[rank].confirmation_delay;
    queries_.emplace(now_ + delay, std::pair(rank, query));
  }
  void record_deadlock(int rank, const std::string& /*text*/) override { deadlocked_ranks.insert(rank); }
  void raise_deadlock(int /*rank*/) override {}
  void print_diagnostic(const std::string& text) override { diagnostics += text; }

  TimePoint now_;
  std::multimap<TimePoint, std::pair<int, WaitQuery>> queries_;
  DeadlockDetector detector_;
};

TEST(ScriptedReports, ACandidateThatIsNeverConfirmedHidesNoCycle) {
  ScriptedNode node(3);
  node.add_pair_cycle(0);
  node.ranks[2] = {.clauses = {{{.peer = 0}}}, .ignores_confirmation = true};
  node.run_for(5s);
  EXPECT_EQ(node.deadlocked_ranks, std::set({0, 1}));
}

TEST(ScriptedReports, AnAbsentRankIsNamedAlthoughItsLastProbeIsNotBlocked) {
  ScriptedNode node(3);
  node.add_pair_cycle(0);
  node.ranks[0].is_in_checkpoint_call = true;
  node.ranks[1].is_conclusive = node.ranks[2].is_conclusive = false;
  node.run_for(30s);
  EXPECT_NE(node.diagnostics.find("ranks 1-2 did not make the checkpoint call"), std::string::npos) << node.diagnostics;
}

TEST(ScriptedReports, RanksThatAnswerSlowlyGetAVerdict) {
  ScriptedNode node(2);
  node.add_pair_cycle(0);
  node.ranks[0].answer_delay = node.ranks[1].answer_delay = 3s;
  node.run_for(25s);
  EXPECT_EQ(node.deadlocked_ranks, std::set({0, 1}));
}

TEST(ScriptedReports, ACandidateMayAnswerLaterThanBefore) {
  ScriptedNode node(2);
  node.add_pair_cycle(0);
  node.ranks[0].confirmation_delay = 3s;
  node.run_for(8s);
  EXPECT_EQ(node.deadlocked_ranks, std::set({0, 1}));
}

TEST(ScriptedReports, OneRoundReportsThousandsOfCycles) {
  ScriptedNode node(1600);
  for (int rank = 0; rank < std::ssize(node.ranks); ++rank) node.ranks[rank].clauses = {{{.peer = rank}}};
  while (node.deadlocked_ranks.empty()) node.run_for(kDeadlockTickInterval);
  EXPECT_EQ(node.deadlocked_ranks.size(), node.ranks.size());
}

TEST(ScriptedReports, LostPacketsOfAStoppedRankOnlyDelayTheirReceiversError) {
  ScriptedNode node(5);
  node.add_pair_cycle(0);
  node.ranks[0].sent_counts[2] = 1;
  node.run_for(5s);
  node.ranks[2].clauses = {{{.peer = 0}}};
  node.add_pair_cycle(3);
  node.run_for(10s);
  EXPECT_EQ(node.deadlocked_ranks, std::set({0, 1, 3, 4}));
  node.run_for(10s);
  EXPECT_TRUE(node.deadlocked_ranks.contains(2));
}

TEST(ScriptedReports, AReceiveOfAStoppedRanksMessageIsBlockedOnlyWithoutData) {
  ScriptedNode node(3);
  node.add_pair_cycle(0);
  node.ranks[0].sent_counts[2] = 1;
  node.ranks[0].has_staged_any = true;
  node.ranks[2] = {
      .clauses = {{{.is_matched = true, .peer = 0}}}, .is_receiving_data = true, .received_counts = {{0, 1}}};
  node.run_for(60s);
  EXPECT_EQ(node.deadlocked_ranks, std::set({0, 1}));
  node.ranks[2].is_receiving_data = false;
  node.run_for(5s);
  EXPECT_TRUE(node.deadlocked_ranks.contains(2));
}

TEST(ScriptedReports, AWaitThatASaveCanEndIsNotSuspected) {
  ScriptedNode node(2);
  node.add_pair_cycle(0);
  for (ScriptedNode::Rank& rank : node.ranks) rank.clauses.emplace_back();
  node.run_for(60s);
  EXPECT_EQ(node.diagnostics, "");
}

TEST(StatusText, NamesALongCallThatWaitsForNoRank) {
  const WaitReport report{.duration_ms = 6000, .call = "MPIX_Checkpoint_save", .call_clauses = {{}}};
  EXPECT_TRUE(format_job_status({report}, Placement::create_even(1, 1), {0})
                  .starts_with("1 rank on 1 node: waiting for storage or the network in MPIX_Checkpoint_save\n"));
}

TEST(LargeWait, ForAllPeersHasAShortReport) {
  WaitClause clause;
  for (int peer = 1; peer < 4096; ++peer) clause.push_back({.peer = peer, .communicator_name = "MPI_COMM_WORLD"});
  compact_clause(clause);
  EXPECT_LT(encode(clause).size(), 2 * kKiB);
}

// Rank 0 waits for a range of ranks, of which only `blocked_rank` may wait for rank 0.
TEST(LargeWait, CoversExactlyTheRanksOfItsRange) {
  constexpr int kRankCount = 64;
  for (const RankRange range : {RankRange{1, 1, 63}, RankRange{5, 3, 19}, RankRange{62, -2, 23}, RankRange{7, 1, 1}}) {
    std::set<int> members;
    visit_ranks(std::array{range}, [&](int rank) { members.insert(rank); });
    for (int blocked_rank = 1; blocked_rank < kRankCount; ++blocked_rank) {
      const std::vector<WaitReport> reports{
          {.call_clauses = {{{.group = EdgeGroup::kAll, .peer = -1, .alternatives = RankSet({range})}}}},
          {.rank = blocked_rank, .call_clauses = {{{.peer = 0}}}}};
      EXPECT_EQ(find_blocked_waits(reports, kRankCount, {}, WaitCriterion::kCertain).contains(0),
                members.contains(blocked_rank));
    }
  }
}

}  // namespace
}  // namespace libra
