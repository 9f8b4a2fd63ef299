#include "affinity/cpu_assignment.h"

#include <gmock/gmock.h>

namespace libra {
namespace {

using CpuLists = std::vector<CpuList>;

CpuLists assign_ranks(const CpuLists& units, int rank_count, int unit_count = 1) {
  const CpuAssignment assignment({BindingUnit::kCore, unit_count}, units);
  CpuLists lists(rank_count);
  for (int index = 0; index < rank_count; ++index) lists[index] = assignment.select_cpus(index, rank_count);
  return lists;
}

TEST(CpuAssignment, GivesEachRankItsOwnUnit) {
  EXPECT_EQ(assign_ranks({{0, 4}, {1, 5}, {2, 6}}, 2), (CpuLists{{0, 4}, {1, 5}}));
}

TEST(CpuAssignment, LetsConsecutiveRanksShare) {
  EXPECT_EQ(assign_ranks({{3}, {7}}, 6), (CpuLists{{3}, {3}, {3}, {7}, {7}, {7}}));
}

TEST(CpuAssignment, SharesInProportionToTheCpuCount) {
  EXPECT_EQ(assign_ranks({{0, 1, 2}, {8}}, 4), (CpuLists{{0, 1, 2}, {0, 1, 2}, {0, 1, 2}, {8}}));
}

TEST(CpuAssignment, BalancesEveryRankCountOverEqualUnits) {
  const CpuLists units{{0, 1}, {2, 3}, {4, 5}, {6, 7}, {8, 9}, {10, 11}, {12, 13}};
  for (int rank_count = 7; rank_count <= 128; ++rank_count) {
    const CpuLists lists = assign_ranks(units, rank_count);
    EXPECT_TRUE(std::ranges::is_sorted(lists));
    for (const CpuList& unit : units) {
      EXPECT_THAT(std::ranges::count(lists, unit), testing::AnyOf(rank_count / 7, (rank_count + 6) / 7));
    }
  }
}

TEST(CpuAssignment, JoinsUnitsForThreadedRanks) {
  EXPECT_EQ(assign_ranks({{0, 5}, {1, 6}, {2, 7}, {3, 8}, {4, 9}}, 2, 2), (CpuLists{{0, 1, 5, 6}, {2, 3, 7, 8}}));
}

TEST(CpuAssignment, RejectsTooFewUnits) {
  EXPECT_THROW(assign_ranks({}, 1), Error);
  EXPECT_THROW(assign_ranks({{0}}, 1, 2), Error);
}

}  // namespace
}  // namespace libra
