#include "collective/slice_plan.h"

#include <algorithm>
#include <map>
#include <utility>

namespace libra {
namespace {

// The slices of a group, in ascending order; they cover the vector. Groups that are divided alike share one shape, so
// a plan takes O(nodes) time.
struct Shape {
  struct Part {
    Interval range;
    int owner_offset = 0;  // from the group's first position
  };

  int size = 0;
  std::vector<Part> parts;
};

struct SlicedGroup {
  int first_position = 0;
  const Shape* shape = nullptr;

  int get_end_position() const { return first_position + shape->size; }
  int find_owner_position(int point) const {
    const auto contains_point = [&](const Shape::Part& part) { return part.range.contains(point); };
    return first_position + std::ranges::find_if(shape->parts, contains_point)->owner_offset;
  }
};

int count_owned_slices(std::span<const Slice> slices, int rank) {
  return static_cast<int>(std::ranges::count(slices, rank, &Slice::owner_rank));
}

class SlicePlanner {
 public:
  SlicePlanner(const RankOrder& order, int position)
      : order_(order), position_(position), rank_(order.get_rank(position)) {}

  SlicePlan create_plan() && {
    std::map<int, const Shape*> shapes_by_size;
    std::vector<SlicedGroup> nodes;
    nodes.reserve(order_.get_node_count());
    for (int node = 0; node < order_.get_node_count(); ++node) {
      const Interval positions = order_.get_node_positions(node);
      const Shape*& shape = shapes_by_size[positions.get_size()];
      if (shape == nullptr || positions.contains(position_))
        shape = join_groups(list_single_ranks(positions), shapes_within_nodes_).shape;
      nodes.push_back({positions.begin, shape});
    }
    std::vector<Slice> final_slices = list_slices(join_groups(std::move(nodes), shapes_across_nodes_));
    return {std::move(levels_), std::move(final_slices)};
  }

 private:
  // By the shapes of the subgroups.
  using ShapeTable = std::map<std::vector<const Shape*>, Shape>;

  std::vector<SlicedGroup> list_single_ranks(Interval positions) const {
    std::vector<SlicedGroup> groups;
    groups.reserve(positions.get_size());
    for (int position = positions.begin; position < positions.end; ++position)
      groups.push_back({position, &single_rank_shape_});
    return groups;
  }

  std::vector<Slice> list_slices(const SlicedGroup& group) const {
    std::vector<Slice> slices;
    slices.reserve(group.shape->parts.size());
    for (const Shape::Part& part : group.shape->parts)
      slices.push_back({part.range, order_.get_rank(group.first_position + part.owner_offset)});
    return slices;
  }

  SlicedGroup join_groups(std::vector<SlicedGroup> groups, ShapeTable& shapes) {
    while (groups.size() > 1) {
      std::vector<SlicedGroup> parents;
      for (std::size_t first = 0; first < groups.size(); first += Hierarchy::kRadix) {
        const std::size_t count = std::min<std::size_t>(Hierarchy::kRadix, groups.size() - first);
        parents.push_back(count == 1 ? groups[first] : create_parent(std::span(groups).subspan(first, count), shapes));
      }
      groups = std::move(parents);
    }
    return groups.front();
  }

  SlicedGroup create_parent(std::span<const SlicedGroup> subgroups, ShapeTable& shapes) {
    std::vector<const Shape*> key(subgroups.size());
    std::ranges::transform(subgroups, key.begin(), &SlicedGroup::shape);
    const auto [entry, is_new] = shapes.try_emplace(std::move(key));
    if (is_new) entry->second = create_shape(subgroups);
    const SlicedGroup group{subgroups.front().first_position, &entry->second};
    if (group.first_position <= position_ && position_ < group.get_end_position())
      append_level(subgroups, list_slices(group));
    return group;
  }

  // Each slice goes to an owner of its middle in a subgroup: on the node with the fewest slices, and there to the rank
  // with the fewest.
  Shape create_shape(std::span<const SlicedGroup> subgroups) const {
    const int first_position = subgroups.front().first_position;
    Shape shape{subgroups.back().get_end_position() - first_position};
    const int slice_count = std::min(shape.size, kMaxSliceCount);
    std::vector<int> owner_nodes;
    for (int index = 0; index < slice_count; ++index) {
      const Interval range{index * kVectorScale / slice_count, (index + 1) * kVectorScale / slice_count};
      const int middle = (range.begin + range.end) / 2;
      const auto compute_load = [&](const SlicedGroup& subgroup) {
        const int position = subgroup.find_owner_position(middle);
        return std::pair(std::ranges::count(owner_nodes, order_.find_node(position)),
                         std::ranges::count(shape.parts, position - first_position, &Shape::Part::owner_offset));
      };
      const int owner_position = std::ranges::min_element(subgroups, {}, compute_load)->find_owner_position(middle);
      shape.parts.push_back({range, owner_position - first_position});
      owner_nodes.push_back(order_.find_node(owner_position));
    }
    return shape;
  }

  void append_level(std::span<const SlicedGroup> subgroups, std::span<const Slice> slices) {
    SliceLevel& level = levels_.emplace_back();
    std::vector<std::vector<Slice>> sources;
    for (const SlicedGroup& subgroup : subgroups) {
      level.level.bounds.push_back(subgroup.first_position);
      sources.push_back(list_slices(subgroup));
    }
    level.level.bounds.push_back(subgroups.back().get_end_position());
    for (const Slice& slice : slices) {
      for (int subgroup = 0; subgroup < std::ssize(sources); ++subgroup)
        append_pieces(level, subgroup, sources[subgroup], slice);
      if (slice.owner_rank == rank_) level.owned_ranges.push_back(slice.range);
    }
  }

  void append_pieces(SliceLevel& level, int subgroup, std::span<const Slice> sources, const Slice& destination) const {
    for (std::size_t index = 0; index < sources.size(); ++index) {
      const Slice& source = sources[index];
      const Interval range{std::max(source.range.begin, destination.range.begin),
                           std::min(source.range.end, destination.range.end)};
      if (range.get_size() <= 0 || (source.owner_rank != rank_ && destination.owner_rank != rank_)) continue;
      level.pieces.push_back({range, subgroup, source.owner_rank, destination.owner_rank,
                              count_owned_slices(sources.first(index), rank_),
                              static_cast<int>(level.owned_ranges.size())});
    }
  }

  const RankOrder& order_;
  int position_;
  int rank_;
  const Shape single_rank_shape_{1, {{{0, kVectorScale}}}};
  ShapeTable shapes_within_nodes_;
  ShapeTable shapes_across_nodes_;
  std::vector<SliceLevel> levels_;
};

}  // namespace

SlicePlan create_slice_plan(const RankOrder& order, int position) {
  return SlicePlanner(order, position).create_plan();
}

}  // namespace libra
