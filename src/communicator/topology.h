#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/ref.h"

namespace libra {

// The values of MPI_CART, MPI_GRAPH and MPI_DIST_GRAPH.
enum class TopologyKind { kCartesian = 211, kGraph = 212, kDistributedGraph = 213 };

// The immutable process topology of a communicator, as seen by this rank. Neighbours are ranks of that communicator,
// in the order of the blocks of a neighbourhood collective, and may repeat.
//
// A Cartesian topology lists the lower and then the upper neighbour of each dimension, with kProcNull beyond a
// nonperiodic boundary; the block sent to destination i is the block that this neighbour receives from source i ^ 1.
// In a graph, repeated edges between two ranks match in list order.
class Topology : public RefCounted {
 public:
  TopologyKind get_kind() const { return kind_; }
  std::span<const int> get_sources() const { return sources_; }
  std::span<const int> get_destinations() const { return destinations_; }

  // Whether some rank lists an edge that its other end does not. It is the same on all ranks.
  bool has_unpaired_edge() const { return has_unpaired_edge_; }
  void mark_unpaired_edge() { has_unpaired_edge_ = true; }

 protected:
  Topology(TopologyKind kind, std::vector<int> sources, std::vector<int> destinations)
      : kind_(kind), sources_(std::move(sources)), destinations_(std::move(destinations)) {}

 private:
  TopologyKind kind_;
  std::vector<int> sources_;
  std::vector<int> destinations_;
  bool has_unpaired_edge_ = false;
};

}  // namespace libra
