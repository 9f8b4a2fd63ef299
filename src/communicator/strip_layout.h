// Orders of a grid's positions in which any run of about one node's rank count is compact.
//
// A layout divides every axis but one, the sweep axis, into strips of nearly equal width. Its order passes through one
// strip after the other, layer by layer along the sweep axis, and turns back at each end, so consecutive layers are
// adjacent. Cutting that order at multiples of the node size gives every tiling by equal boxes, and degrades by one
// partial layer per node where sizes are uneven or do not divide the grid.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "communicator/cartesian_grid.h"

namespace libra {

struct StripLayout {
  int sweep_axis = 0;
  // One element per axis; 1 for the sweep axis.
  std::vector<int> strip_counts;
};

// Returns a bounded number of layouts with the least estimated cut for nodes of `node_size` ranks, among them the best
// tiling by equal boxes if there is one. `face_weights` has the relative size of a face across each axis.
std::vector<StripLayout> select_strip_layouts(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                              int node_size);

// Returns every rank of `grid` once. O(ranks).
std::vector<int> list_ranks_in_strip_order(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                           const StripLayout& layout);

}  // namespace libra
