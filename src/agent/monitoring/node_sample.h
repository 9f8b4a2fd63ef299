#pragma once

#include <algorithm>
#include <vector>

namespace libra {

// Up to eight other nodes, evenly spaced, with which a node compares itself.
inline std::vector<int> list_sample_nodes(int node_index, int node_count) {
  constexpr int kMaxSampleSize = 9;
  const int sample_size = std::min(node_count, kMaxSampleSize);
  std::vector<int> node_indices;
  for (int part = 1; part < sample_size; ++part)
    node_indices.push_back((node_index + part * node_count / sample_size) % node_count);
  return node_indices;
}

}  // namespace libra
