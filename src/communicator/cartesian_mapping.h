// The mapping of `reorder`: assigns ranks to grid positions so that few halo bytes leave a node.
//
// It measures the cut of the parent's order and of a bounded number of strip layouts, and takes the first minimum. The
// result is never worse than the parent's order or than any tiling by equal boxes, and takes O(ranks) time.
// It is a pure function, and restarts rely on that: a change of its results makes older checkpoints unusable.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "communicator/cartesian_grid.h"

namespace libra {

// Returns the relative size of a rank's face across each axis, if `grid` divides a domain of `extents` cells. Extents
// beyond the grid's dimensions are undivided and have no effect; with no extents, all faces are equal.
std::vector<std::int64_t> compute_face_weights(const CartesianGrid& grid, std::span<const std::int64_t> extents);

// For unknown extents: all faces are equal, except that an axis which the parent's order keeps inside the nodes stays
// there. Its faces may be the largest by far, like those between the layers of an ocean.
std::vector<std::int64_t> assume_face_weights(const CartesianGrid& grid, std::span<const int> parent_nodes);

// Returns the total weight of the faces between different nodes. `nodes` has the node index of each grid rank.
std::int64_t measure_cut(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                         std::span<const int> nodes);

// Returns the parent rank for each grid rank. `parent_nodes` has the node index of the first grid.get_size() parent
// ranks. The ranks of one node keep their relative order.
std::vector<int> map_grid_to_parent_ranks(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                          std::span<const int> parent_nodes);

}  // namespace libra
