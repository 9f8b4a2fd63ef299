#include "communicator/strip_layout.h"

#include <algorithm>
#include <map>
#include <utility>

namespace libra {
namespace {

// The estimate ignores partial layers, so the caller measures this many layouts. See journal/cartesian-mapping.md.
constexpr std::size_t kMaxInexactLayoutCount = 12;

// Enumerates the layouts whose narrowest layer fits on a node: at most one per axis and grid position.
class LayoutSearch {
 public:
  LayoutSearch(const CartesianGrid& grid, std::span<const std::int64_t> face_weights, int node_size)
      : grid_(grid), face_weights_(face_weights), node_size_(node_size) {
    layout_.strip_counts.assign(grid.get_dimension_count(), 1);
    for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
      if (get_axis_size(axis) > 1) divisible_axes_.push_back(axis);
    }
    for (const int axis : divisible_axes_) {
      layout_.sweep_axis = axis;
      choose_strip_counts(divisible_axes_, 1);
    }
  }

  std::vector<StripLayout> list_layouts() const {
    std::vector<StripLayout> layouts;
    for (const auto& [cost, layout] : exact_layouts_) layouts.push_back(layout);
    for (const auto& [cost, layout] : inexact_layouts_) layouts.push_back(layout);
    return layouts;
  }

 private:
  int get_axis_size(int axis) const { return grid_.get_dimension(axis).size; }

  void choose_strip_counts(std::span<const int> axes, int layer_size) {
    if (axes.empty()) return record_layout(layer_size);
    const int axis = axes.front();
    if (axis == layout_.sweep_axis) return choose_strip_counts(axes.subspan(1), layer_size);
    for (int count = get_axis_size(axis); count >= 1; --count) {
      const int width = get_axis_size(axis) / count;
      if (layer_size * width > node_size_) break;
      layout_.strip_counts[axis] = count;
      choose_strip_counts(axes.subspan(1), layer_size * width);
    }
    layout_.strip_counts[axis] = 1;
  }

  void record_layout(int layer_size) {
    const bool is_exact = is_box_tiling(layer_size);
    auto& layouts = is_exact ? exact_layouts_ : inexact_layouts_;
    layouts.emplace(estimate_cut(), layout_);
    if (layouts.size() > (is_exact ? 1 : kMaxInexactLayoutCount)) layouts.erase(std::prev(layouts.end()));
  }

  bool is_box_tiling(int layer_size) const {
    return node_size_ % layer_size == 0 && get_axis_size(layout_.sweep_axis) % (node_size_ / layer_size) == 0 &&
           std::all_of(divisible_axes_.begin(), divisible_axes_.end(),
                       [&](int axis) { return get_axis_size(axis) % layout_.strip_counts[axis] == 0; });
  }

  // The weight of the faces between nodes, divided by the grid's size. It is exact for a tiling by equal boxes.
  double estimate_cut() const {
    double nodes_per_strip = static_cast<double>(grid_.get_size()) / node_size_;
    double cut = 0;
    for (const int axis : divisible_axes_) {
      nodes_per_strip /= layout_.strip_counts[axis];
      cut += estimate_axis_cut(axis, layout_.strip_counts[axis]);
    }
    return cut + estimate_axis_cut(layout_.sweep_axis, nodes_per_strip);
  }

  double estimate_axis_cut(int axis, double part_count) const {
    if (part_count <= 1) return 0;
    const double plane_count = grid_.get_dimension(axis).is_periodic ? part_count : part_count - 1;
    return plane_count * static_cast<double>(face_weights_[axis]) / get_axis_size(axis);
  }

  const CartesianGrid& grid_;
  std::span<const std::int64_t> face_weights_;
  int node_size_;
  std::vector<int> divisible_axes_;
  StripLayout layout_;
  std::multimap<double, StripLayout> exact_layouts_;
  std::multimap<double, StripLayout> inexact_layouts_;
};

// Lists the ranks of strip number `strip_index` whose sweep coordinate is 0. The first of `axes` varies fastest, both
// among the ranks and among the strips, which are numbered in a reflected code.
std::vector<int> list_first_layer(const CartesianGrid& grid, const StripLayout& layout, std::span<const int> axes,
                                  int strip_index) {
  std::vector<int> layer{0};
  for (const int axis : axes) {
    const int count = layout.strip_counts[axis];
    const std::int64_t position = strip_index / count % 2 == 0 ? strip_index % count : count - 1 - strip_index % count;
    strip_index /= count;
    const int first = static_cast<int>(position * grid.get_dimension(axis).size / count);
    const int end = static_cast<int>((position + 1) * grid.get_dimension(axis).size / count);
    const std::vector<int> row = std::exchange(layer, {});
    for (int coordinate = first; coordinate < end; ++coordinate) {
      for (const int rank : row) layer.push_back(rank + coordinate * grid.get_stride(axis));
    }
  }
  return layer;
}

// Lists the axes of a layer, largest faces first, so that a partial layer is cut across the smallest faces.
std::vector<int> list_layer_axes(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                 int sweep_axis) {
  std::vector<int> axes;
  for (int axis = 0; axis < grid.get_dimension_count(); ++axis) {
    if (axis != sweep_axis && grid.get_dimension(axis).size > 1) axes.push_back(axis);
  }
  std::stable_sort(axes.begin(), axes.end(),
                   [&](int left, int right) { return face_weights[left] > face_weights[right]; });
  return axes;
}

}  // namespace

std::vector<StripLayout> select_strip_layouts(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                              int node_size) {
  return LayoutSearch(grid, face_weights, node_size).list_layouts();
}

std::vector<int> list_ranks_in_strip_order(const CartesianGrid& grid, std::span<const std::int64_t> face_weights,
                                           const StripLayout& layout) {
  const std::vector<int> axes = list_layer_axes(grid, face_weights, layout.sweep_axis);
  const int layer_count = grid.get_dimension(layout.sweep_axis).size;
  std::vector<int> ranks;
  ranks.reserve(grid.get_size());
  for (int strip_index = 0; std::ssize(ranks) < grid.get_size(); ++strip_index) {
    const std::vector<int> first_layer = list_first_layer(grid, layout, axes, strip_index);
    for (int step = 0; step < layer_count; ++step) {
      const int offset = (strip_index % 2 == 0 ? step : layer_count - 1 - step) * grid.get_stride(layout.sweep_axis);
      for (const int rank : first_layer) ranks.push_back(rank + offset);
    }
  }
  return ranks;
}

}  // namespace libra
