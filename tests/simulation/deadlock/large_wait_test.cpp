// Waits for more ranks than a report lists one by one.
#include <gtest/gtest.h>

#include "deadlock/clause_compaction.h"
#include "deadlock/wait_text.h"

namespace libra {
namespace {

constexpr int kRankCount = 16'000;
constexpr int kLastRank = kRankCount - 1;

// Rank 0 waits for all other ranks or for any one. Those that `is_running` rejects wait for rank 0.
template <typename Predicate>
std::vector<WaitReport> create_reports(EdgeGroup group, const Predicate& is_running) {
  std::vector<WaitReport> reports{{.call = "MPI_Wait"}};
  std::vector<WaitClause> clauses(group == EdgeGroup::kAll ? 1 : 0);
  for (int rank = 1; rank < kRankCount; ++rank) {
    (group == EdgeGroup::kAll ? clauses[0] : clauses.emplace_back()).push_back({.peer = rank});
    if (!is_running(rank)) reports.push_back({.rank = rank, .call_clauses = {{{.peer = 0}}}});
  }
  compact_clause(clauses[0]);
  compact_call_clauses(clauses);
  reports[0].call_clauses = std::move(clauses);
  EXPECT_LT(encode(reports[0]).size(), 64 * kKiB);
  return reports;
}

std::size_t count_blocked_ranks(const std::vector<WaitReport>& reports, WaitCriterion criterion) {
  return find_blocked_waits(reports, kRankCount, {}, criterion).size();
}

TEST(LargeWait, ForAnyRankIsBlockedOnlyIfAllAre) {
  const auto blocked = create_reports(EdgeGroup::kAny, [](int) { return false; });
  EXPECT_EQ(count_blocked_ranks(blocked, WaitCriterion::kCertain), kRankCount);
  const auto released = create_reports(EdgeGroup::kAny, [](int rank) { return rank == kLastRank; });
  EXPECT_EQ(count_blocked_ranks(released, WaitCriterion::kCertain), 0);
}

TEST(LargeWait, ForAnyRankIsSuspectedIfOneIsBlocked) {
  const auto reports = create_reports(EdgeGroup::kAny, [](int rank) { return rank != kLastRank; });
  EXPECT_EQ(count_blocked_ranks(reports, WaitCriterion::kSuspected), 2);
}

TEST(LargeWait, ForAllRanksIsBlockedByTheLastOne) {
  const auto reports = create_reports(EdgeGroup::kAll, [](int rank) { return rank != kLastRank; });
  const BlockedWaits waits = find_blocked_waits(reports, kRankCount, {}, WaitCriterion::kCertain);
  const std::vector<WaitCycle> cycles = group_by_cycle(waits);
  ASSERT_EQ(cycles.size(), 1);
  EXPECT_EQ(format_deadlock_error(cycles[0], waits), "deadlock: rank 0 -> rank 15999 -> rank 0");
  EXPECT_EQ(count_blocked_ranks(create_reports(EdgeGroup::kAll, [](int) { return true; }), WaitCriterion::kCertain), 0);
}

}  // namespace
}  // namespace libra
