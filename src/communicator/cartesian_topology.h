#pragma once

#include <utility>
#include <vector>

#include "communicator/cartesian_grid.h"
#include "communicator/topology.h"

namespace libra {

class CartesianTopology : public Topology {
 public:
  static constexpr TopologyKind kKind = TopologyKind::kCartesian;
  static constexpr const char* kName = "Cartesian";

  CartesianTopology(CartesianGrid grid, int rank)
      : Topology(kKind, list_neighbours(grid, rank), list_neighbours(grid, rank)), grid_(std::move(grid)) {}

  const CartesianGrid& get_grid() const { return grid_; }

 private:
  static std::vector<int> list_neighbours(const CartesianGrid& grid, int rank) {
    std::vector<int> neighbours;
    for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
      for (const int displacement : {-1, 1}) neighbours.push_back(grid.shift_rank(rank, axis, displacement));
    }
    return neighbours;
  }

  CartesianGrid grid_;
};

}  // namespace libra
