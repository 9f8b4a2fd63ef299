#include "collective/rank_order.h"

#include <algorithm>

namespace libra {
namespace {

// Returns the node of each rank, with nodes numbered in the order of their lowest ranks.
std::vector<int> renumber_nodes(std::span<const int> node_indices) {
  std::vector<int> numbers(*std::max_element(node_indices.begin(), node_indices.end()) + 1, -1);
  std::vector<int> nodes;
  nodes.reserve(node_indices.size());
  int node_count = 0;
  for (const int node_index : node_indices) {
    if (numbers[node_index] < 0) numbers[node_index] = node_count++;
    nodes.push_back(numbers[node_index]);
  }
  return nodes;
}

}  // namespace

RankOrder::RankOrder(std::span<const int> node_indices) {
  const std::vector<int> nodes = renumber_nodes(node_indices);
  std::vector<int> node_sizes(*std::max_element(nodes.begin(), nodes.end()) + 1);
  for (const int node : nodes) ++node_sizes[node];
  for (const int node_size : node_sizes) node_bounds_.push_back(node_bounds_.back() + node_size);
  max_node_size_ = *std::max_element(node_sizes.begin(), node_sizes.end());

  std::vector<int> next_positions = node_bounds_;
  std::vector<std::pair<int, int>> ranks(nodes.size());
  std::vector<std::pair<int, int>> positions(nodes.size());
  for (int rank = 0; rank < get_size(); ++rank) {
    const int position = next_positions[nodes[rank]]++;
    ranks[position] = {position, rank};
    positions[rank] = {rank, position};
  }
  ranks_ = RangeMap(ranks);
  positions_ = RangeMap(positions);
}

int RankOrder::find_node(int position) const {
  return static_cast<int>(std::upper_bound(node_bounds_.begin(), node_bounds_.end(), position) - node_bounds_.begin()) -
         1;
}

Partition::Partition(const RankOrder& order, int max_unit_size) : order_(order) {
  if (max_unit_size == 1) return;
  bounds_.reserve(order.get_node_count() + 1);
  bounds_.push_back(0);
  for (int node = 0; node < order.get_node_count(); ++node) {
    const Interval positions = order.get_node_positions(node);
    const int unit_count = (positions.get_size() - 1) / max_unit_size + 1;
    for (int unit = 1; unit <= unit_count; ++unit) {
      bounds_.push_back(positions.begin + positions.get_size() * unit / unit_count);
    }
    max_unit_size_ = std::max(max_unit_size_, (positions.get_size() - 1) / unit_count + 1);
  }
}

int Partition::find_unit(int position) const {
  return is_by_rank() ? position : static_cast<int>(std::ranges::upper_bound(bounds_, position) - bounds_.begin()) - 1;
}

}  // namespace libra
