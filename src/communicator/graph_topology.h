#pragma once

#include <utility>
#include <vector>

#include "communicator/graph.h"
#include "communicator/topology.h"

namespace libra {

class GraphTopology : public Topology {
 public:
  static constexpr TopologyKind kKind = TopologyKind::kGraph;
  static constexpr const char* kName = "graph";

  GraphTopology(Graph graph, int rank)
      : Topology(kKind, graph.list_neighbours(rank), graph.list_neighbours(rank)), graph_(std::move(graph)) {}

  const Graph& get_graph() const { return graph_; }

 private:
  Graph graph_;
};

// The other ends of a rank's incoming or outgoing edges. `weights` is empty in an unweighted graph.
struct Adjacency {
  std::vector<int> ranks;
  std::vector<int> weights;
};

class DistributedGraphTopology : public Topology {
 public:
  static constexpr TopologyKind kKind = TopologyKind::kDistributedGraph;
  static constexpr const char* kName = "distributed graph";

  DistributedGraphTopology(Adjacency sources, Adjacency destinations, bool is_weighted)
      : Topology(kKind, std::move(sources.ranks), std::move(destinations.ranks)),
        source_weights_(std::move(sources.weights)),
        destination_weights_(std::move(destinations.weights)),
        is_weighted_(is_weighted) {}

  bool is_weighted() const { return is_weighted_; }
  std::span<const int> get_source_weights() const { return source_weights_; }
  std::span<const int> get_destination_weights() const { return destination_weights_; }

 private:
  std::vector<int> source_weights_;
  std::vector<int> destination_weights_;
  bool is_weighted_;
};

}  // namespace libra
