#include "base/rank_set.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

namespace libra {
namespace {

constexpr int kRankCount = 131'072;

std::vector<int> draw_range(std::mt19937& generator) {
  std::vector<int> ranks(generator() % 300);
  std::iota(ranks.rbegin(), ranks.rend(), static_cast<int>(generator() % 1000));
  if (generator() % 2 == 0) std::erase_if(ranks, [&](int /*rank*/) { return generator() % 3 == 0; });
  return ranks;
}

TEST(RankSetTest, AgreesWithStandardSet) {
  std::mt19937 generator(1);
  RankSet set;
  std::set<int> expected;
  for (int step = 0; step < 2000; ++step) {
    const std::vector<int> ranks = draw_range(generator);
    if (generator() % 2 == 0) {
      const std::size_t previous_size = expected.size();
      expected.insert(ranks.begin(), ranks.end());
      ASSERT_EQ(set.merge(RankSet(ranks)), expected.size() > previous_size);
    } else {
      for (const int rank : ranks) expected.erase(rank);
      set.subtract(RankSet(ranks));
    }
    ASSERT_EQ(decode<RankSet>(encode(set)).list_ranks(), std::vector(expected.begin(), expected.end()));
  }
  set.subtract(RankSet(set.list_ranks()));
  EXPECT_TRUE(set.is_empty());
}

TEST(RankSetTest, EncodingOfAllRanksHasConstantSize) {
  std::vector<int> ranks(kRankCount);
  std::iota(ranks.begin(), ranks.end(), 0);
  EXPECT_EQ(encode(RankSet(ranks)).size(), 16U);
}

TEST(RankSetTest, EncodingOfRandomRanksTakesOneAndAHalfBitsPerRank) {
  std::mt19937 generator(1);
  std::vector<int> ranks(kRankCount / 2);
  for (int& rank : ranks) rank = static_cast<int>(generator() % kRankCount);
  EXPECT_LE(encode(RankSet(ranks)).size(), 4U + kRankCount * 3 / 16);
}

}  // namespace
}  // namespace libra
