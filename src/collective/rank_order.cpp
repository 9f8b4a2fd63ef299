#include "collective/rank_order.h"

#include <algorithm>
#include <cstdint>
#include <utility>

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

Partition::Partition(const RankOrder& order) : order_(order) {
  if (order.get_node_count() == 1) return;
  for (int node = 0; node <= order.get_node_count(); ++node) bounds_.push_back(order.get_first_position(node));
}

Partition Partition::create_balanced(const RankOrder& order) {
  Partition partition(order);
  if (partition.is_by_rank()) return partition;
  const std::int64_t size = order.get_size();
  const int node_size = order.get_max_node_size();
  std::vector<int>& bounds = partition.bounds_;
  for (const int bound : std::exchange(bounds, {0})) {
    if (2 * (bound - bounds.back()) >= node_size && 2 * (size - bound) >= node_size) bounds.push_back(bound);
  }
  bounds.push_back(order.get_size());
  if (std::int64_t{partition.find_max_unit_size()} * partition.get_unit_count() <= size + size / 3) return partition;
  const int unit_count = (order.get_size() - 1) / node_size + 1;
  bounds.clear();
  for (int unit = 0; unit <= unit_count; ++unit) bounds.push_back(static_cast<int>(size * unit / unit_count));
  return partition;
}

int Partition::find_min_unit_size() const {
  int size = get_positions(0).get_size();
  for (int unit = 1; unit + 1 < std::ssize(bounds_); ++unit) size = std::min(size, get_positions(unit).get_size());
  return size;
}

int Partition::find_max_unit_size() const {
  int size = get_positions(0).get_size();
  for (int unit = 1; unit + 1 < std::ssize(bounds_); ++unit) size = std::max(size, get_positions(unit).get_size());
  return size;
}

int Partition::find_unit(int position) const {
  return is_by_rank() ? position : static_cast<int>(std::ranges::upper_bound(bounds_, position) - bounds_.begin()) - 1;
}

}  // namespace libra
