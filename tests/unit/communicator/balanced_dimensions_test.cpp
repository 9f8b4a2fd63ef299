#include "communicator/balanced_dimensions.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <climits>
#include <functional>
#include <numeric>

#include "support/error_matcher.h"

namespace libra {
namespace {

using testing::ElementsAre;

std::vector<int> fill_sizes(int rank_count, std::vector<int> sizes) {
  fill_balanced_dimensions(rank_count, sizes);
  return sizes;
}

// Tries every factorisation of `product`, given the extremes of the factors chosen so far.
int find_min_spread(int product, int factor_count, int min_factor = INT_MAX, int max_factor = 0) {
  if (factor_count == 1) return std::max(max_factor, product) - std::min(min_factor, product);
  int min_spread = INT_MAX;
  for (int factor = 1; factor <= product; ++factor) {
    if (product % factor != 0) continue;
    min_spread = std::min(min_spread, find_min_spread(product / factor, factor_count - 1, std::min(min_factor, factor),
                                                      std::max(max_factor, factor)));
  }
  return min_spread;
}

TEST(BalancedDimensions, HasTheMinimalSpreadOfAllFactorisations) {
  for (int rank_count = 1; rank_count <= 1200; ++rank_count) {
    for (int dimension_count = 1; dimension_count <= 5; ++dimension_count) {
      SCOPED_TRACE(testing::Message() << rank_count << " ranks in " << dimension_count << " dimensions");
      const std::vector<int> sizes = fill_sizes(rank_count, std::vector<int>(dimension_count));
      ASSERT_EQ(std::accumulate(sizes.begin(), sizes.end(), 1, std::multiplies<>()), rank_count);
      ASSERT_TRUE(std::is_sorted(sizes.rbegin(), sizes.rend()));
      ASSERT_EQ(sizes.front() - sizes.back(), find_min_spread(rank_count, dimension_count));
    }
  }
}

TEST(BalancedDimensions, KeepsFixedSizes) {
  EXPECT_THAT(fill_sizes(6, {0, 3, 0}), ElementsAre(2, 3, 1));
  EXPECT_THAT(fill_sizes(4096, {0, 0, 1}), ElementsAre(64, 64, 1));
  EXPECT_THAT(fill_sizes(6, {2, 3}), ElementsAre(2, 3));
  EXPECT_THAT(fill_sizes(1, {}), ElementsAre());
}

TEST(BalancedDimensions, HandlesExtremeArguments) {
  EXPECT_THAT(fill_sizes(INT_MAX, {0, 0, 0}), ElementsAre(INT_MAX, 1, 1));
  const std::vector<int> sizes = fill_sizes(1 << 30, std::vector<int>(100));
  EXPECT_EQ(std::count(sizes.begin(), sizes.end(), 2), 30);
  EXPECT_EQ(std::count(sizes.begin(), sizes.end(), 1), 70);
  // The int with the most divisors.
  EXPECT_THAT(fill_sizes(2095133040, std::vector<int>(8)), testing::Each(testing::Le(19)));
  EXPECT_EQ(fill_sizes(2095133040, std::vector<int>(20)).front(), 19);
}

TEST(BalancedDimensions, RejectsImpossibleArguments) {
  EXPECT_THAT([] { fill_sizes(7, {0, 3, 0}); }, throws_error(ErrorClass::kDimensions, "dims[1]=3"));
  EXPECT_THAT([] { fill_sizes(6, {-1, 0}); }, throws_error(ErrorClass::kDimensions, "dims[0]=-1"));
  EXPECT_THAT([] { fill_sizes(12, {2, 3}); }, throws_error(ErrorClass::kDimensions, "nnodes=12"));
  EXPECT_THAT([] { fill_sizes(0, {0}); }, throws_error(ErrorClass::kArgument, "nnodes=0"));
}

}  // namespace
}  // namespace libra
