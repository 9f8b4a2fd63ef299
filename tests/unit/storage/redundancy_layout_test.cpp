#include "storage/redundancy_layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace libra::storage {
namespace {

bool is_decodable(const RedundancyLayout& layout, const std::set<int>& lost_nodes) {
  return std::ranges::all_of(lost_nodes, [&](int owner) {
    const std::vector<int> holders = layout.list_holders(owner);
    const auto intact_count = std::ranges::count_if(holders, [&](int holder) { return !lost_nodes.contains(holder); });
    return !holders.empty() && intact_count >= layout.get_data_count(owner);
  });
}

// Any loss_count - 1 of them may then fail together with the owner.
TEST(RedundancyLayout, HasLossCountMinusOneParityFragmentsOnDistinctOtherNodes) {
  for (const int loss_count : {1, 2, 3, 7, RedundancyLayout::kMaxLossCount}) {
    for (int node_count = 2; node_count <= 300; ++node_count) {
      const RedundancyLayout layout(node_count, loss_count);
      ASSERT_EQ(layout.get_loss_count(), std::min(loss_count, node_count - 1));
      for (int owner = 0; owner < node_count; ++owner) {
        const std::vector<int> holders = layout.list_holders(owner);
        const std::set<int> distinct_holders(holders.begin(), holders.end());
        ASSERT_GE(layout.get_data_count(owner), 1);
        ASSERT_EQ(std::ssize(distinct_holders), layout.get_data_count(owner) + layout.get_loss_count() - 1);
        ASSERT_EQ(holders.size(), distinct_holders.size());
        ASSERT_FALSE(distinct_holders.contains(owner));
        ASSERT_TRUE(*distinct_holders.begin() >= 0 && *distinct_holders.rbegin() < node_count);
      }
    }
  }
}

TEST(RedundancyLayout, SurvivesEveryRunOfATenthOfTheNodes) {
  for (const int node_count : {3, 19, 20, 21, 29, 39, 40, 41, 99, 100, 109, 512, 1000}) {
    const RedundancyLayout layout(node_count, RedundancyLayout::kDefaultLossCount);
    for (int first_index = 0; first_index < node_count; ++first_index) {
      std::set<int> lost_nodes;
      for (int offset = 0; offset < (node_count + 9) / 10; ++offset)
        lost_nodes.insert((first_index + offset) % node_count);
      ASSERT_TRUE(is_decodable(layout, lost_nodes)) << node_count << " nodes, from " << first_index;
    }
  }
}

TEST(RedundancyLayout, SendsNineEighthsOfTheStateFromTenNodes) {
  for (int node_count = 10; node_count <= 1000; ++node_count) {
    const RedundancyLayout layout(node_count, RedundancyLayout::kDefaultLossCount);
    for (int owner = 0; owner < node_count; ++owner)
      ASSERT_EQ(std::pair(layout.get_data_count(owner), layout.list_holders(owner).size()),
                std::pair(8, std::size_t{9}));
  }
}

TEST(RedundancyLayout, HasNoHoldersWithoutRedundancy) {
  EXPECT_TRUE(RedundancyLayout(1, 2).list_holders(0).empty());
  EXPECT_TRUE(RedundancyLayout(20, 0).list_holders(7).empty());
}

}  // namespace
}  // namespace libra::storage
