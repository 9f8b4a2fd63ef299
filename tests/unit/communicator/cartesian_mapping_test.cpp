#include "communicator/cartesian_mapping.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "base/placement.h"
#include "communicator/group.h"
#include "support/error_matcher.h"
#include "support/property.h"

namespace libra {
namespace {

using Weights = std::vector<std::int64_t>;

CartesianGrid create_grid(const std::vector<int>& sizes, bool is_periodic) {
  std::vector<CartesianGrid::Dimension> dimensions(sizes.size());
  for (std::size_t axis = 0; axis < sizes.size(); ++axis) dimensions[axis] = {sizes[axis], is_periodic};
  return {dimensions, 1 << 20};
}

std::vector<int> list_parent_nodes(int rank_count, int node_count) {
  const Placement placement = Placement::create_even(rank_count, node_count);
  std::vector<int> nodes(rank_count);
  for (int rank = 0; rank < rank_count; ++rank) nodes[rank] = placement.get_node_index(rank);
  return nodes;
}

// Returns the node of each grid rank after the mapping.
std::vector<int> map_nodes(const CartesianGrid& grid, const Weights& weights, const std::vector<int>& parent_nodes) {
  std::vector<int> nodes = map_grid_to_parent_ranks(grid, weights, parent_nodes);
  for (int& entry : nodes) entry = parent_nodes[entry];
  return nodes;
}

std::int64_t measure_cut_naively(const CartesianGrid& grid, const Weights& weights, const std::vector<int>& nodes) {
  std::int64_t cut = 0;
  for (int rank = 0; rank < grid.get_size(); ++rank) {
    for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
      const int neighbour = grid.shift_rank(rank, axis, 1);
      if (neighbour != kProcNull && nodes[neighbour] != nodes[rank]) cut += weights[axis];
    }
  }
  return cut;
}

std::int64_t measure_mapped_cut(const CartesianGrid& grid, const Weights& weights, int node_count) {
  return measure_cut_naively(grid, weights, map_nodes(grid, weights, list_parent_nodes(grid.get_size(), node_count)));
}

std::int64_t find_min_cut_exhaustively(const CartesianGrid& grid, const Weights& weights, int node_count) {
  std::vector<int> nodes = list_parent_nodes(grid.get_size(), node_count);
  std::int64_t min_cut = measure_cut(grid, weights, nodes);
  while (std::next_permutation(nodes.begin(), nodes.end()))
    min_cut = std::min(min_cut, measure_cut(grid, weights, nodes));
  return min_cut;
}

std::vector<int> tile_grid(const CartesianGrid& grid, const std::vector<int>& tile_sizes) {
  std::vector<int> nodes(grid.get_size());
  for (int rank = 0; rank < grid.get_size(); ++rank) {
    for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
      const int tile_count = grid.get_dimension(axis).size / tile_sizes[axis];
      nodes[rank] = nodes[rank] * tile_count + grid.get_coordinate(rank, axis) / tile_sizes[axis];
    }
  }
  return nodes;
}

std::vector<int> generate_sizes(std::size_t count, int max_size) {
  return *rc::gen::container<std::vector<int>>(count,
                                               rc::gen::resize(rc::kNominalSize, rc::gen::inRange(1, max_size + 1)));
}

Weights generate_weights(std::size_t count) {
  const std::vector<int> weights = generate_sizes(count, 30);
  return {weights.begin(), weights.end()};
}

TEST(CartesianMapping, IsAPermutationThatNeverIncreasesTheCut) {
  check_property(500, [] {
    const bool is_periodic = *rc::gen::arbitrary<bool>();
    const CartesianGrid grid = create_grid(generate_sizes(draw_integer(0, 4), 6), is_periodic);
    const Weights weights = generate_weights(grid.get_dimension_count());
    std::vector<int> parent_nodes = generate_sizes(grid.get_size(), 9);
    if (*rc::gen::arbitrary<bool>()) std::sort(parent_nodes.begin(), parent_nodes.end());
    std::vector<int> all_ranks(grid.get_size());
    std::iota(all_ranks.begin(), all_ranks.end(), 0);
    const std::vector<int> parent_ranks = map_grid_to_parent_ranks(grid, weights, parent_nodes);
    RC_ASSERT(std::is_permutation(parent_ranks.begin(), parent_ranks.end(), all_ranks.begin(), all_ranks.end()));
    const std::int64_t parent_cut = measure_cut_naively(grid, weights, parent_nodes);
    RC_ASSERT(measure_cut(grid, weights, parent_nodes) == parent_cut);
    RC_ASSERT(measure_cut_naively(grid, weights, map_nodes(grid, weights, parent_nodes)) <= parent_cut);
  });
}

TEST(CartesianMapping, IsNoWorseThanAnyBoxTiling) {
  check_property(500, [] {
    const bool is_periodic = *rc::gen::arbitrary<bool>();
    const std::vector<int> tile_sizes = generate_sizes(draw_integer(1, 3), 4);
    std::vector<int> sizes = generate_sizes(tile_sizes.size(), 5);
    const int node_count = std::accumulate(sizes.begin(), sizes.end(), 1, std::multiplies<>());
    std::transform(sizes.begin(), sizes.end(), tile_sizes.begin(), sizes.begin(), std::multiplies<>());
    const CartesianGrid grid = create_grid(sizes, is_periodic);
    const Weights weights = generate_weights(sizes.size());
    RC_ASSERT(measure_mapped_cut(grid, weights, node_count) <=
              measure_cut_naively(grid, weights, tile_grid(grid, tile_sizes)));
  });
}

// The minimum cut is NP-hard, and may need nodes of different shapes, which no strip layout has.
TEST(CartesianMapping, IsWithinAnEighthOfTheOptimumOnSmallGrids) {
  const std::vector<std::pair<std::vector<int>, int>> cases{{{2, 6}, 2}, {{2, 6}, 3},    {{4, 3}, 2},    {{3, 4}, 3},
                                                            {{4, 4}, 2}, {{2, 2, 3}, 3}, {{2, 2, 4}, 2}, {{3, 3}, 2},
                                                            {{2, 5}, 3}, {{3, 5}, 2}};
  for (const auto& [sizes, node_count] : cases) {
    for (const bool is_periodic : {false, true}) {
      for (const Weights& weights : {Weights{1, 1, 1}, Weights{5, 1, 2}, Weights{1, 5, 2}}) {
        const CartesianGrid grid = create_grid(sizes, is_periodic);
        EXPECT_LE(8 * measure_mapped_cut(grid, weights, node_count),
                  9 * find_min_cut_exhaustively(grid, weights, node_count))
            << testing::PrintToString(std::tuple(sizes, node_count, is_periodic, weights));
      }
    }
  }
}

// On a periodic grid, each face between nodes belongs to two nodes.
TEST(CartesianMapping, GivesEachOf512NodesACompactTile) {
  EXPECT_EQ(measure_mapped_cut(create_grid({64, 64, 1}, true), {1, 1, 1}, 512), 512 * 12 / 2);
  EXPECT_EQ(measure_mapped_cut(create_grid({16, 16, 16}, true), {1, 1, 1}, 512), 512 * 24 / 2);
}

TEST(CartesianMapping, KeepsTheLargestFacesOfAFlatDomainOnTheNode) {
  const Weights extents{8192, 4096, 200};
  const std::vector<std::pair<std::vector<int>, std::vector<int>>> expected_tiles{
      {{16, 16, 16}, {1, 1, 8}}, {{64, 64, 1}, {2, 4, 1}}, {{64, 32, 2}, {2, 2, 2}}};
  for (const auto& [sizes, tile_sizes] : expected_tiles) {
    const CartesianGrid grid = create_grid(sizes, false);
    const Weights weights = compute_face_weights(grid, extents);
    EXPECT_LE(measure_mapped_cut(grid, weights, 512), measure_cut_naively(grid, weights, tile_grid(grid, tile_sizes)));
  }
}

// A node of 16 ranks has at least 16 faces to other nodes, and 34 in the parent's order.
TEST(CartesianMapping, StaysCompactIfNoBoxTilesTheGrid) {
  const CartesianGrid grid = create_grid({127, 126}, true);
  EXPECT_LE(measure_mapped_cut(grid, {1, 1}, 1000), 1000 * 17 / 2);
}

TEST(CartesianMapping, WeighsFacesByTheirArea) {
  const Weights weights = compute_face_weights(create_grid({4, 4, 2}, false), Weights{400, 100, 10});
  EXPECT_NEAR(static_cast<double>(weights[1]) / weights[0], 4, 1e-4);
  EXPECT_NEAR(static_cast<double>(weights[2]) / weights[0], 20, 1e-4);
  const auto pass_too_few_extents = [] { compute_face_weights(create_grid({2, 2}, false), Weights{8}); };
  EXPECT_THAT(pass_too_few_extents, throws_error(ErrorClass::kInfoValue, "ndims=2"));
}

// A checkpoint records the placement and not the mapping, so these results must never change.
TEST(CartesianMapping, IsStableAcrossVersions) {
  EXPECT_THAT(map_grid_to_parent_ranks(create_grid({4, 4}, false), Weights{1, 1}, list_parent_nodes(16, 4)),
              testing::ElementsAre(0, 1, 12, 13, 2, 3, 14, 15, 4, 5, 8, 9, 6, 7, 10, 11));
  EXPECT_THAT(map_grid_to_parent_ranks(create_grid({3, 7}, true), Weights{3, 2}, list_parent_nodes(21, 4)),
              testing::ElementsAre(0, 1, 6, 7, 11, 12, 16, 2, 3, 8, 9, 13, 17, 18, 4, 5, 10, 14, 15, 19, 20));
}

TEST(CartesianMapping, KeepsANodeLocalAxisWithoutExtents) {
  const CartesianGrid grid({{8, true}, {8, true}, {8, true}}, 512);
  std::vector<int> nodes(grid.get_size());
  for (int rank = 0; rank < grid.get_size(); ++rank) nodes[rank] = rank / 8;
  EXPECT_TRUE(std::ranges::is_sorted(map_grid_to_parent_ranks(grid, assume_face_weights(grid, nodes), nodes)));
  EXPECT_FALSE(std::ranges::is_sorted(map_grid_to_parent_ranks(grid, compute_face_weights(grid, {}), nodes)));
}

}  // namespace
}  // namespace libra
