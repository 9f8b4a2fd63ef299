#include "base/rank_list.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

TEST(RankList, MergesConsecutiveRanks) {
  EXPECT_EQ(format_rank_list({17}), "rank 17");
  EXPECT_EQ(format_rank_list({18, 3, 16, 17, 3}), "ranks 3,16-18");
  EXPECT_EQ(format_rank_list({1, 4}, 300, "node"), "nodes 1,4");
}

TEST(RankList, CutsLongList) {
  EXPECT_EQ(format_rank_list({0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20}, 25), "ranks 0,2,... (11 ranks)");
}

}  // namespace
}  // namespace libra
