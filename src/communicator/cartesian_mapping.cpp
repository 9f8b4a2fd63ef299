#include "communicator/cartesian_mapping.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "communicator/hints.h"
#include "communicator/strip_layout.h"

namespace libra {
namespace {

// Integer weights make equal cuts compare equal, whatever the order of summation.
constexpr double kLargestFaceWeight = 1 << 24;

// Element n lists the ranks whose element of `nodes` is n, in ascending order.
using NodeMembers = std::vector<std::vector<int>>;

NodeMembers list_node_members(std::span<const int> nodes) {
  NodeMembers members(*std::max_element(nodes.begin(), nodes.end()) + 1);
  for (int rank = 0; rank < std::ssize(nodes); ++rank) members[nodes[rank]].push_back(rank);
  return members;
}

// Lists the node index of every rank, largest nodes first, so that nodes of one size stay aligned with each other.
std::vector<int> order_nodes_by_size(const NodeMembers& members) {
  std::vector<int> nodes(members.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::stable_sort(nodes.begin(), nodes.end(),
                   [&](int left, int right) { return members[left].size() > members[right].size(); });
  std::vector<int> node_sequence;
  for (const int node : nodes) node_sequence.insert(node_sequence.end(), members[node].size(), node);
  return node_sequence;
}

// Returns the node index of each grid rank.
std::vector<int> fill_strips(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                             const StripLayout& layout, std::span<const int> node_sequence) {
  std::vector<int> nodes(grid.get_size());
  auto node = node_sequence.begin();
  for (const int rank : list_ranks_in_strip_order(grid, face_weights, layout)) nodes[rank] = *node++;
  return nodes;
}

std::vector<int> choose_grid_nodes(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                   std::span<const int> parent_nodes, const NodeMembers& members) {
  if (members.size() == 1) return {parent_nodes.begin(), parent_nodes.end()};
  const std::vector<int> node_sequence = order_nodes_by_size(members);
  const int median_node_size = static_cast<int>(members[node_sequence[node_sequence.size() / 2]].size());
  std::vector<int> best_nodes(parent_nodes.begin(), parent_nodes.end());
  std::int64_t best_cut = measure_cut(grid, face_weights, best_nodes);
  for (const StripLayout& layout : select_strip_layouts(grid, face_weights, median_node_size)) {
    std::vector<int> nodes = fill_strips(grid, face_weights, layout, node_sequence);
    if (const std::int64_t cut = measure_cut(grid, face_weights, nodes); cut < best_cut) {
      best_cut = cut;
      best_nodes = std::move(nodes);
    }
  }
  return best_nodes;
}

std::int64_t count_cut_faces(const CartesianGrid& grid, int axis, std::span<const int> nodes) {
  const int stride = grid.get_stride(axis);
  const int last_layer = (grid.get_dimension(axis).size - 1) * stride;
  std::int64_t face_count = 0;
  for (int first = 0; first < grid.get_size(); first += last_layer + stride) {
    for (int rank = first; rank < first + last_layer; ++rank) face_count += nodes[rank] != nodes[rank + stride];
    if (!grid.get_dimension(axis).is_periodic) continue;
    for (int rank = first; rank < first + stride; ++rank) face_count += nodes[rank] != nodes[rank + last_layer];
  }
  return face_count;
}

}  // namespace

std::vector<std::int64_t> compute_face_weights(const CartesianGrid& grid, std::span<const std::int64_t> extents) {
  std::vector<std::int64_t> face_weights(grid.get_dimension_count(), 1);
  if (extents.empty()) return face_weights;
  if (extents.size() < face_weights.size()) {
    throw_error(ErrorClass::kInfoValue, "{} has {} extents, but ndims={}", kGridExtentsKey, extents.size(),
                face_weights.size());
  }
  // A face's area is the volume of a rank's block divided by the block's thickness along the axis.
  std::vector<double> areas(face_weights.size());
  for (int axis = 0; axis < std::ssize(areas); ++axis) {
    const int size = grid.get_dimension(axis).size;
    if (size > 1) areas[axis] = size / static_cast<double>(extents[axis]);
  }
  const auto largest_area = std::max_element(areas.begin(), areas.end());
  for (std::size_t axis = 0; axis < areas.size(); ++axis) {
    if (areas[axis] > 0)
      face_weights[axis] = std::max(1L, std::lround(areas[axis] / *largest_area * kLargestFaceWeight));
  }
  return face_weights;
}

std::vector<std::int64_t> assume_face_weights(const CartesianGrid& grid, std::span<const int> parent_nodes) {
  std::vector<std::int64_t> face_weights(grid.get_dimension_count(), 1);
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    if (count_cut_faces(grid, axis, parent_nodes) == 0) face_weights[axis] = std::lround(kLargestFaceWeight);
  }
  return face_weights;
}

std::int64_t measure_cut(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                         std::span<const int> nodes) {
  std::int64_t cut = 0;
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    cut += face_weights[axis] * count_cut_faces(grid, axis, nodes);
  }
  return cut;
}

std::vector<int> map_grid_to_parent_ranks(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                          std::span<const int> parent_nodes) {
  LIBRA_ASSERT(std::ssize(parent_nodes) == grid.get_size());
  const NodeMembers members = list_node_members(parent_nodes);
  std::vector<int> assigned_counts(members.size());
  std::vector<int> parent_ranks;
  for (const int node : choose_grid_nodes(grid, face_weights, parent_nodes, members)) {
    parent_ranks.push_back(members[node][assigned_counts[node]++]);
  }
  return parent_ranks;
}

}  // namespace libra
