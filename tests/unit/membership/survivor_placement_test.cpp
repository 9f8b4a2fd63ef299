#include "membership/survivor_placement.h"

#include <gtest/gtest.h>

#include <random>

namespace libra::membership {
namespace {

constexpr int kUnlimited = std::numeric_limits<int>::max();

std::map<int, int> create_capacities(const std::vector<int>& node_indices, int capacity = kUnlimited) {
  std::map<int, int> capacities;
  for (const int node_index : node_indices) capacities[node_index] = capacity;
  return capacities;
}

TEST(PlaceOnSurvivors, KeepsThePlacementIfNoNodeIsLost) {
  const Placement placement({3, 2, 2});
  EXPECT_EQ(place_on_survivors(placement, create_capacities({0, 1, 2}, 0)), placement);
}

TEST(PlaceOnSurvivors, SplitsALostNodeBetweenItsNeighbors) {
  EXPECT_EQ(place_on_survivors(Placement::create_even(40, 5), create_capacities({0, 1, 3, 4})),
            Placement({8, 12, 12, 8}));
}

TEST(PlaceOnSurvivors, UsesTheTwoNearestNodesAtAnEnd) {
  EXPECT_EQ(place_on_survivors(Placement::create_even(32, 4), create_capacities({1, 2, 3})), Placement({12, 12, 8}));
}

TEST(PlaceOnSurvivors, RaisesTheLoadLimitOnlyAsFarAsNeeded) {
  const Placement placement = Placement::create_even(32, 4);
  EXPECT_EQ(place_on_survivors(placement, create_capacities({0, 1})), Placement({16, 16}));
  EXPECT_EQ(place_on_survivors(placement, create_capacities({2})), Placement(std::vector{32}));
}

TEST(PlaceOnSurvivors, SkipsANeighborWithoutMemory) {
  EXPECT_EQ(place_on_survivors(Placement::create_even(32, 4), {{0, 100}, {2, 3}, {3, 100}}), Placement({12, 8, 12}));
}

TEST(PlaceOnSurvivors, ReturnsNothingIfOneRankDoesNotFit) {
  const Placement placement = Placement::create_even(24, 3);
  EXPECT_EQ(place_on_survivors(placement, {{0, 9}, {2, 15}}), Placement({9, 15}));
  EXPECT_FALSE(place_on_survivors(placement, {{0, 9}, {2, 14}}));
  EXPECT_FALSE(place_on_survivors(placement, {}));
}

TEST(PlaceOnSurvivors, PlacesEveryRankWithinTheCapacitiesWheneverTheySuffice) {
  std::mt19937 random(1);
  const auto draw = [&](int limit) { return static_cast<int>(random() % limit); };
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::vector<int> rank_counts(1 + draw(8));
    std::map<int, int> capacities;
    int total_capacity = 0;
    for (int index = 0; index < std::ssize(rank_counts); ++index) {
      rank_counts[index] = 1 + draw(9);
      if (draw(3) == 0) continue;
      capacities[index] = draw(24);
      total_capacity += std::max(capacities[index], rank_counts[index]);
    }
    const Placement placement(rank_counts);
    const std::optional<Placement> result = place_on_survivors(placement, capacities);
    ASSERT_EQ(result.has_value(), total_capacity >= placement.get_rank_count()) << "iteration " << iteration;
    if (!result) continue;
    ASSERT_EQ(result->get_rank_count(), placement.get_rank_count());
    ASSERT_EQ(result->get_node_count(), std::ssize(capacities));
    for (int new_index = 0; const auto& [index, capacity] : capacities) {
      const int rank_count = result->get_local_rank_count(new_index++);
      ASSERT_GE(rank_count, rank_counts[index]);
      ASSERT_LE(rank_count, std::max(capacity, rank_counts[index]));
    }
  }
}

}  // namespace
}  // namespace libra::membership
