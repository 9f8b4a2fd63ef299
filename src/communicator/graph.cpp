#include "communicator/graph.h"

#include "base/error.h"

namespace libra {

Graph::Graph(std::span<const int> end_offsets, std::span<const int> edges, int max_vertex_count) {
  if (std::ssize(end_offsets) > max_vertex_count) {
    throw_error(ErrorClass::kArgument, "nnodes={} exceeds the communicator's size {}", end_offsets.size(),
                max_vertex_count);
  }
  int edge_count = 0;
  for (const int end_offset : end_offsets) {
    if (end_offset < edge_count) {
      throw_error(ErrorClass::kArgument, "index[{}]={} is below {}", end_offsets_.size(), end_offset, edge_count);
    }
    edge_count = end_offsets_.emplace_back(end_offset);
  }
  for (const int neighbour : edges) {
    if (neighbour < 0 || neighbour >= get_vertex_count()) {
      throw_error(ErrorClass::kArgument, "edges[{}]={} is not a rank of a graph with nnodes={}", edges_.size(),
                  neighbour, get_vertex_count());
    }
    edges_.push_back(neighbour);
  }
}

std::vector<int> Graph::list_neighbours(int rank) const {
  if (rank < 0 || rank >= get_vertex_count()) {
    throw_error(ErrorClass::kRank, "rank={} is not a rank of a graph with nnodes={}", rank, get_vertex_count());
  }
  return {edges_.begin() + (rank == 0 ? 0 : end_offsets_[rank - 1]), edges_.begin() + end_offsets_[rank]};
}

}  // namespace libra
