#include "storage/holder_selection.h"

#include <gtest/gtest.h>

namespace libra::storage {
namespace {

TEST(HolderSelection, SkipsTheTwoBusiestAndGivesTheParityToTheLeastBusy) {
  EXPECT_EQ(select_holder_positions(50, {40, 95, 55, 80, 52, 90, 51, 54, 53}, 8),
            (HolderPositions{3, 2, 7, 8, 4, 6, 0}));
}

TEST(HolderSelection, SenderCountsAmongTheBusiest) {
  EXPECT_EQ(select_holder_positions(99, {50, 95, 50, 90, 50, 50, 50, 50, 50}, 8),
            (HolderPositions{3, 0, 2, 4, 5, 6, 7, 8}));
}

TEST(HolderSelection, SkipsNoneForEvenOrLowLoads) {
  EXPECT_TRUE(select_holder_positions(96, {95, 99, 96, 97, 95, 98, 96, 95, 97}, 8).empty());
  EXPECT_TRUE(select_holder_positions(10, {10, 55, 10, 10, 10, 10, 10, 10, 10}, 8).empty());
}

TEST(HolderSelection, KeepsSixDataFragments) {
  EXPECT_EQ(select_holder_positions(50, {50, 95, 50, 90, 50, 50, 50, 50}, 7).size(), 7);
  EXPECT_TRUE(select_holder_positions(50, {50, 95, 50, 90, 50, 50, 50}, 6).empty());
}

}  // namespace
}  // namespace libra::storage
