#include "membership/overlay.h"

#include <algorithm>

namespace libra::membership {
namespace {

constexpr int kNodesPerSpare = 3;
constexpr int kTreeRadix = 32;

void add_ring_neighbors(int node_index, int node_count, std::vector<int>& neighbors) {
  for (int distance = 1; distance < node_count; distance *= distance < 4 ? 2 : 4) {
    neighbors.push_back((node_index + distance) % node_count);
    neighbors.push_back((node_index + node_count - distance) % node_count);
  }
}

}  // namespace

std::vector<int> list_overlay_neighbors(int member_index, int node_count, int member_count) {
  std::vector<int> neighbors;
  if (member_index < node_count) add_ring_neighbors(member_index, node_count, neighbors);
  for (int spare = node_count; spare < member_count; ++spare) {
    for (int part = 0; part < kNodesPerSpare; ++part) {
      const int node_index = (spare + part * node_count / kNodesPerSpare) % node_count;
      if (member_index == spare) neighbors.push_back(node_index);
      if (member_index == node_index) neighbors.push_back(spare);
    }
  }
  std::sort(neighbors.begin(), neighbors.end());
  neighbors.erase(std::unique(neighbors.begin(), neighbors.end()), neighbors.end());
  return neighbors;
}

std::vector<int> list_tree_children(int member_index, int member_count) {
  std::vector<int> children;
  const int first_child = member_index * kTreeRadix + 1;
  for (int child = first_child; child < std::min(first_child + kTreeRadix, member_count); ++child) {
    children.push_back(child);
  }
  return children;
}

}  // namespace libra::membership
