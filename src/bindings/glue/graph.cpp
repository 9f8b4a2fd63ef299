#include "bindings/glue/graph.h"

#include <algorithm>

#include "bindings/arguments.h"
#include "bindings/glue/communicator.h"
#include "bindings/glue/construction.h"
#include "bindings/glue/topology.h"
#include "construction/graph_construction.h"

namespace libra::bindings {
namespace {

const Graph& get_graph(const Communicator& communicator) {
  return require_topology<GraphTopology>(communicator).get_graph();
}

Graph read_graph(Communicator& parent, std::span<const int> end_offsets, std::span<const int> edges) {
  return {end_offsets, edges, require_intracommunicator(parent).get_size()};
}

void copy_prefix(std::span<const int> values, std::span<int> output) {
  std::copy_n(values.begin(), std::min(values.size(), output.size()), output.begin());
}

Adjacency read_adjacency(Communicator& parent, std::span<const int> ranks, InputWeights weights,
                         const char* parameter) {
  require_intracommunicator(parent);
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    if (!is_peer_rank(ranks[index], parent)) {
      throw_invalid_rank(ErrorClass::kRank, format_text("{}[{}]", parameter, index).c_str(), ranks[index], parent);
    }
    if (weights && (*weights)[index] < 0) {
      throw_error(ErrorClass::kArgument, "{}[{}] has the negative weight {}", parameter, index, (*weights)[index]);
    }
  }
  return {{ranks.begin(), ranks.end()}, weights ? std::vector(weights->begin(), weights->end()) : std::vector<int>()};
}

}  // namespace

std::int64_t sum_elements(std::span<const int> degrees) {
  std::int64_t sum = 0;
  for (const int degree : degrees) sum += read_length(degree, "an element of degrees");
  return sum;
}

Ref<Communicator> create_graph_communicator(Communicator& parent, std::span<const int> end_offsets,
                                            std::span<const int> edges) {
  return create_graph(parent, read_graph(parent, end_offsets, edges));
}

int map_graph_rank(Communicator& parent, std::span<const int> end_offsets, std::span<const int> edges) {
  return parent.get_rank() < read_graph(parent, end_offsets, edges).get_vertex_count() ? parent.get_rank() : kUndefined;
}

std::pair<int, int> get_graph_dimensions(const Communicator& communicator) {
  const Graph& graph = get_graph(communicator);
  return {graph.get_vertex_count(), graph.get_edges().size()};
}

void describe_graph(const Communicator& communicator, std::span<int> end_offsets, std::span<int> edges) {
  copy_prefix(get_graph(communicator).get_end_offsets(), end_offsets);
  copy_prefix(get_graph(communicator).get_edges(), edges);
}

int count_graph_neighbours(const Communicator& communicator, int rank) {
  return static_cast<int>(get_graph(communicator).list_neighbours(rank).size());
}

void list_graph_neighbours(const Communicator& communicator, int rank, std::span<int> neighbours) {
  copy_prefix(get_graph(communicator).list_neighbours(rank), neighbours);
}

Ref<Communicator> create_distributed_graph_communicator(Communicator& parent, std::span<const int> sources,
                                                        std::span<const int> degrees, std::span<const int> destinations,
                                                        InputWeights weights, const Hints& hints) {
  const Adjacency tails = read_adjacency(parent, sources, std::nullopt, "sources");
  const Adjacency heads = read_adjacency(parent, destinations, weights, "destinations");
  std::vector<GraphEdge> edges;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    for (const std::size_t end = edges.size() + degrees[index]; edges.size() < end;) {
      edges.push_back({tails.ranks[index], heads.ranks[edges.size()], weights ? heads.weights[edges.size()] : 0});
    }
  }
  return construct_with_hints(hints, [&] { return create_distributed_graph(parent, edges, weights.has_value()); });
}

Ref<Communicator> create_adjacent_graph_communicator(Communicator& parent, std::span<const int> sources,
                                                     InputWeights source_weights, std::span<const int> destinations,
                                                     InputWeights destination_weights, const Hints& hints) {
  if (source_weights.has_value() != destination_weights.has_value()) {
    throw_error(ErrorClass::kArgument, "only one of sourceweights and destweights is MPI_UNWEIGHTED");
  }
  return construct_with_hints(hints, [&] {
    return create_adjacent_graph(parent, read_adjacency(parent, sources, source_weights, "sources"),
                                 read_adjacency(parent, destinations, destination_weights, "destinations"),
                                 source_weights.has_value());
  });
}

std::tuple<int, int, bool> count_distributed_graph_neighbours(const Communicator& communicator) {
  const auto& topology = require_topology<DistributedGraphTopology>(communicator);
  return {topology.get_sources().size(), topology.get_destinations().size(), topology.is_weighted()};
}

void list_distributed_graph_neighbours(const Communicator& communicator, std::span<int> sources,
                                       OutputWeights source_weights, std::span<int> destinations,
                                       OutputWeights destination_weights) {
  const auto& topology = require_topology<DistributedGraphTopology>(communicator);
  copy_prefix(topology.get_sources(), sources);
  copy_prefix(topology.get_destinations(), destinations);
  if (source_weights) copy_prefix(topology.get_source_weights(), *source_weights);
  if (destination_weights) copy_prefix(topology.get_destination_weights(), *destination_weights);
}

}  // namespace libra::bindings
