#pragma once

#include <span>
#include <vector>

namespace libra {

// The adjacency lists of MPI_Graph_create. A vertex is a rank.
class Graph {
 public:
  // `edges` has end_offsets.back() elements. Throws unless the lists are consistent and have at most
  // `max_vertex_count` vertices.
  Graph(std::span<const int> end_offsets, std::span<const int> edges, int max_vertex_count);

  int get_vertex_count() const { return static_cast<int>(end_offsets_.size()); }
  std::span<const int> get_end_offsets() const { return end_offsets_; }
  std::span<const int> get_edges() const { return edges_; }
  // Throws unless `rank` is a vertex.
  std::vector<int> list_neighbours(int rank) const;

 private:
  std::vector<int> end_offsets_;
  std::vector<int> edges_;
};

}  // namespace libra
