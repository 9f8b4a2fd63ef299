// Every rank computes a Cartesian communicator's group by itself, in O(ranks) time. One allreduce delivers the context
// and verifies that all ranks computed from the same arguments. A null result stands for MPI_COMM_NULL.
#pragma once

#include <vector>

#include "communicator/cartesian_grid.h"
#include "communicator/communicator.h"

namespace libra {

// The members are the first grid.get_size() ranks of `parent`. With `reorder`, they are in the order of
// map_cartesian_group.
Ref<Communicator> create_cartesian(Communicator& parent, const CartesianGrid& grid, bool reorder);

// Returns the members in the order that minimises the halo bytes between nodes, given the parent's grid extents hint.
Ref<const Group> map_cartesian_group(const Communicator& parent, const CartesianGrid& grid);

// MPI_Cart_sub. `grid` is that of `parent`, and `is_kept` has one element per dimension.
Ref<Communicator> create_cartesian_subgrid(Communicator& parent, const CartesianGrid& grid,
                                           const std::vector<bool>& is_kept);

}  // namespace libra
