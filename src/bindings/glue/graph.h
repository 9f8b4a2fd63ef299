// Graph and distributed graph topologies. A query fills as many elements as its output array has.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <utility>

#include "communicator/communicator.h"

namespace libra::bindings {

// Absent for MPI_UNWEIGHTED.
using InputWeights = std::optional<std::span<const int>>;
using OutputWeights = std::optional<std::span<int>>;

inline int get_last_element(std::span<const int> end_offsets) { return end_offsets.empty() ? 0 : end_offsets.back(); }
// Throws if a degree is negative.
std::int64_t sum_elements(std::span<const int> degrees);

Ref<Communicator> create_graph_communicator(Communicator& parent, std::span<const int> end_offsets,
                                            std::span<const int> edges);
int map_graph_rank(Communicator& parent, std::span<const int> end_offsets, std::span<const int> edges);
// Returns the numbers of vertices and edges.
std::pair<int, int> get_graph_dimensions(const Communicator& communicator);
void describe_graph(const Communicator& communicator, std::span<int> end_offsets, std::span<int> edges);
int count_graph_neighbours(const Communicator& communicator, int rank);
void list_graph_neighbours(const Communicator& communicator, int rank, std::span<int> neighbours);

Ref<Communicator> create_distributed_graph_communicator(Communicator& parent, std::span<const int> sources,
                                                        std::span<const int> degrees, std::span<const int> destinations,
                                                        InputWeights weights, const Hints& hints);
Ref<Communicator> create_adjacent_graph_communicator(Communicator& parent, std::span<const int> sources,
                                                     InputWeights source_weights, std::span<const int> destinations,
                                                     InputWeights destination_weights, const Hints& hints);
// Returns the indegree, the outdegree and whether the graph is weighted.
std::tuple<int, int, bool> count_distributed_graph_neighbours(const Communicator& communicator);
void list_distributed_graph_neighbours(const Communicator& communicator, std::span<int> sources,
                                       OutputWeights source_weights, std::span<int> destinations,
                                       OutputWeights destination_weights);

}  // namespace libra::bindings
