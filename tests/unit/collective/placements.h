// Assignments of ranks to nodes, as lists of node indices.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

namespace libra {

inline std::vector<int> place_in_blocks(int rank_count, int ranks_per_node) {
  std::vector<int> nodes(rank_count);
  for (int rank = 0; rank < rank_count; ++rank) nodes[rank] = rank / ranks_per_node;
  return nodes;
}

inline std::vector<int> place_randomly(int rank_count, int node_count, unsigned seed) {
  std::mt19937 generator(seed);
  std::vector<int> nodes(rank_count);
  std::ranges::generate(nodes, [&] { return static_cast<int>(generator() % node_count); });
  return nodes;
}

}  // namespace libra
