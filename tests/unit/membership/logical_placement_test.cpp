#include "membership/logical_placement.h"

#include <gtest/gtest.h>

#include <random>

namespace libra::membership {
namespace {

constexpr int kAmpleCapacity = 1000;

TEST(LogicalPlacement, ALostNodeJoinsItsNeighborWhole) {
  const std::map<int, int> capacities{{0, kAmpleCapacity}, {2, kAmpleCapacity}, {3, kAmpleCapacity}};
  EXPECT_EQ(place_logical_nodes(Placement({4, 4, 4, 3}), 4, capacities), Placement({8, 4, 3}));
}

TEST(LogicalPlacement, ANodeGoesOnlyWhereAllItsRanksFit) {
  EXPECT_EQ(place_logical_nodes(Placement({4, 4, 4}), 3, {{0, 7}, {2, 8}}), Placement({4, 8}));
  EXPECT_EQ(place_logical_nodes(Placement({4, 4, 4}), 3, {{0, 7}, {2, 7}}), std::nullopt);
}

TEST(LogicalPlacement, EveryHostGetsWholeNodes) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<int> rank_counts(1 + random() % 20);
    for (int& rank_count : rank_counts) rank_count = 1 + static_cast<int>(random() % 5);
    const Placement nodes(rank_counts);
    const int host_count = 1 + static_cast<int>(random() % 20);
    std::map<int, int> capacities;
    for (std::size_t count = 1 + random() % rank_counts.size(); count > 0; --count)
      capacities[static_cast<int>(random() % host_count)] = kAmpleCapacity;
    const Placement hosts = place_logical_nodes(nodes, host_count, capacities).value();
    ASSERT_EQ(hosts.get_node_count(), std::ssize(capacities)) << trial;
    ASSERT_TRUE(are_nodes_whole(nodes, hosts)) << trial;
  }
}

}  // namespace
}  // namespace libra::membership
