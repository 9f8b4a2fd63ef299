// Sets of ranks, and surveys in which every rank names one set of many ranges.
#include "deadlock/rank_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "deadlock/report_batch.h"
#include "deadlock/wait_graph.h"

namespace libra {
namespace {

std::vector<int> list_ranks(const RankSet& set) {
  std::vector<int> ranks;
  visit_ranks(set.get_ranges(), [&](int rank) { ranks.push_back(rank); });
  return ranks;
}

std::set<int> select_ranks(int rank_count, int draw_count, std::mt19937& random) {
  std::set<int> ranks;
  for (int index = 0; index < draw_count; ++index) ranks.insert(static_cast<int>(random() % rank_count));
  return ranks;
}

std::vector<WaitReport> create_wildcard_reports(const std::set<int>& ranks, const RankSet& members) {
  std::vector<WaitReport> reports;
  reports.reserve(ranks.size());
  for (const int rank : ranks)
    reports.push_back({.rank = rank, .call_clauses = {{{.peer = -1, .alternatives = members}}}});
  return reports;
}

TEST(RankSet, HoldsExactlyItsRanks) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const std::set<int> ranks = select_ranks(100, trial, random);
    const RankSet set(ranks);
    ASSERT_EQ(list_ranks(set), std::vector(ranks.begin(), ranks.end()));
    std::vector<RankRange> ranges(set.get_ranges().begin(), set.get_ranges().end());
    std::ranges::shuffle(ranges, random);
    for (RankRange& range : ranges) {
      if (random() % 2 == 0) range = {range.get_last(), -range.stride, range.count};
    }
    ASSERT_EQ(list_ranks(decode<RankSet>(encode(RankSet(ranges)))), list_ranks(set));
  }
}

TEST(RankSet, JoinsInterleavedRanges) {
  const RankSet set(std::vector{RankRange{1, 2, 50}, RankRange{98, -2, 50}});
  EXPECT_TRUE(std::ranges::equal(set.get_ranges(), std::array{RankRange{0, 1, 100}}));
}

TEST(IrregularCommunicator, IsEncodedAndStoredOncePerSurvey) {
  constexpr int kRankCount = 131'072;
  constexpr std::size_t kRanksPerNode = 128;
  std::mt19937 random(2);
  const std::set<int> ranks = select_ranks(kRankCount, 16'000, random);
  const Bytes encoded_members = encode(RankSet(ranks));
  ASSERT_GT(encoded_members.size(), 64 * kKiB);

  ReportBatch root;
  std::set<int> node_ranks;
  for (const int rank : ranks) {
    node_ranks.insert(rank);
    if (node_ranks.size() < kRanksPerNode && rank != *ranks.rbegin()) continue;
    ReportBatch node;
    node.add_reports(create_wildcard_reports(std::exchange(node_ranks, {}), decode<RankSet>(encoded_members)));
    root.add_encoded_reports(encode_reports(node.take_reports()));
  }
  const std::vector<WaitReport> reports = root.take_reports();
  ASSERT_EQ(reports.size(), ranks.size());
  const auto get_members = [](const WaitReport& report) { return report.call_clauses[0][0].alternatives; };
  EXPECT_EQ(get_members(reports.front()).get_ranges().data(), get_members(reports.back()).get_ranges().data());
  EXPECT_EQ(list_ranks(get_members(reports.back())), std::vector(ranks.begin(), ranks.end()));
  EXPECT_LT(encode_reports(reports).size(), encoded_members.size() + 256 * ranks.size());
  EXPECT_EQ(find_blocked_waits(reports, kRankCount, {}, WaitCriterion::kCertain).size(), ranks.size());
  EXPECT_EQ(find_blocked_waits(reports, kRankCount, {}, WaitCriterion::kSuspected).size(), ranks.size());
}

// A certain wait ends if any other member runs, and a suspected one if all do.
TEST(IrregularCommunicator, WildcardWaitsFollowTheOtherMembers) {
  constexpr int kRankCount = 200;
  std::mt19937 random(3);
  const std::set<int> ranks = select_ranks(kRankCount, 80, random);
  const RankSet members(ranks);
  const auto count_blocked = [&](const std::set<int>& waiting_ranks, WaitCriterion criterion) {
    return find_blocked_waits(create_wildcard_reports(waiting_ranks, members), kRankCount, {}, criterion).size();
  };
  for (const int rank : ranks) {
    std::set<int> other_ranks = ranks;
    other_ranks.erase(rank);
    EXPECT_EQ(count_blocked(other_ranks, WaitCriterion::kCertain), 0);
    EXPECT_EQ(count_blocked({rank}, WaitCriterion::kSuspected), 0);
    EXPECT_EQ(count_blocked({rank, *other_ranks.begin()}, WaitCriterion::kSuspected), 2);
  }
}

}  // namespace
}  // namespace libra
