#include "membership/overlay.h"

#include <algorithm>

namespace libra::membership {
namespace {

constexpr int kNodesPerSpare = 3;
constexpr int kTreeRadix = 32;
// The distances 1, 2 and 4 in both directions cover every nonzero residue modulo 7.
constexpr int kPollStride = 7;
// Up to this size a coordinator reaches all members before a verdict is due, in any order.
constexpr int kMaxSequentialPollCount = 64;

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

std::vector<int> list_poll_order(int node_count, int member_count) {
  const int sampled_count = member_count > kMaxSequentialPollCount ? node_count : 0;
  std::vector<int> indices;
  indices.reserve(member_count);
  for (int index = sampled_count; index < member_count; ++index) indices.push_back(index);
  // Descending, because a coordinator has a low index and already hears the nodes around it.
  for (int offset = 1; offset <= kPollStride; ++offset) {
    for (int index = sampled_count - offset; index >= 0; index -= kPollStride) indices.push_back(index);
  }
  return indices;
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
