#include "collective/slice_plan.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

struct SlicedGroup {
  Interval positions;
  std::vector<Slice> slices;  // In ascending order; they cover the vector.
};

int count_owned_slices(std::span<const Slice> slices, int rank) {
  return static_cast<int>(std::ranges::count(slices, rank, &Slice::owner_rank));
}

int find_owner_rank(const SlicedGroup& group, int point) {
  return std::ranges::find_if(group.slices, [&](const Slice& slice) { return slice.range.contains(point); })
      ->owner_rank;
}

class SlicePlanner {
 public:
  SlicePlanner(const RankOrder& order, int position)
      : order_(order), position_(position), rank_(order.get_rank(position)) {}

  SlicePlan create_plan() && {
    std::vector<SlicedGroup> nodes;
    nodes.reserve(order_.get_node_count());
    for (int node = 0; node < order_.get_node_count(); ++node) nodes.push_back(join_groups(list_single_ranks(node)));
    std::vector<Slice> final_slices = join_groups(std::move(nodes)).slices;
    return {std::move(levels_), std::move(final_slices)};
  }

 private:
  std::vector<SlicedGroup> list_single_ranks(int node) const {
    const Interval positions = order_.get_node_positions(node);
    std::vector<SlicedGroup> groups;
    for (int position = positions.begin; position < positions.end; ++position) {
      groups.push_back({{position, position + 1}, {{{0, kVectorScale}, order_.get_rank(position)}}});
    }
    return groups;
  }

  SlicedGroup join_groups(std::vector<SlicedGroup> groups) {
    while (groups.size() > 1) {
      std::vector<SlicedGroup> parents;
      for (std::size_t first = 0; first < groups.size(); first += Hierarchy::kRadix) {
        const std::size_t count = std::min<std::size_t>(Hierarchy::kRadix, groups.size() - first);
        parents.push_back(count == 1 ? groups[first] : create_parent(std::span(groups).subspan(first, count)));
      }
      groups = std::move(parents);
    }
    return std::move(groups.front());
  }

  SlicedGroup create_parent(std::span<const SlicedGroup> subgroups) {
    SlicedGroup group{{subgroups.front().positions.begin, subgroups.back().positions.end}};
    const int slice_count = std::min(group.positions.get_size(), kMaxSliceCount);
    std::vector<int> owner_nodes;
    for (int index = 0; index < slice_count; ++index) {
      const Interval range{index * kVectorScale / slice_count, (index + 1) * kVectorScale / slice_count};
      const auto find_candidate = [&](const SlicedGroup& subgroup) {
        return find_owner_rank(subgroup, (range.begin + range.end) / 2);
      };
      const auto compute_load = [&](const SlicedGroup& subgroup) {
        const int rank = find_candidate(subgroup);
        return std::pair(std::ranges::count(owner_nodes, find_node(rank)), count_owned_slices(group.slices, rank));
      };
      const int owner_rank = find_candidate(*std::ranges::min_element(subgroups, {}, compute_load));
      group.slices.push_back({range, owner_rank});
      owner_nodes.push_back(find_node(owner_rank));
    }
    if (group.positions.contains(position_)) append_level(subgroups, group.slices);
    return group;
  }

  void append_level(std::span<const SlicedGroup> subgroups, std::span<const Slice> slices) {
    SliceLevel& level = levels_.emplace_back();
    for (const SlicedGroup& subgroup : subgroups) level.level.bounds.push_back(subgroup.positions.begin);
    level.level.bounds.push_back(subgroups.back().positions.end);
    for (const Slice& slice : slices) {
      for (std::size_t subgroup = 0; subgroup < subgroups.size(); ++subgroup) {
        append_pieces(level, static_cast<int>(subgroup), subgroups[subgroup].slices, slice);
      }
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

  int find_node(int rank) const { return order_.find_node(order_.get_position(rank)); }

  const RankOrder& order_;
  int position_;
  int rank_;
  std::vector<SliceLevel> levels_;
};

}  // namespace

SlicePlan create_slice_plan(const RankOrder& order, int position) {
  return SlicePlanner(order, position).create_plan();
}

}  // namespace libra
