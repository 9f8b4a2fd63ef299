#include "collective/hierarchy.h"

#include <algorithm>
#include <numeric>

namespace libra {
namespace {

std::vector<int> list_integers(int first, int last) {
  std::vector<int> values(last - first + 1);
  std::iota(values.begin(), values.end(), first);
  return values;
}

// Adds the parent and the children of entry `index` of a binary heap with `count` entries.
template <typename GetRank>
void add_heap_neighbors(BinaryTreeRole& role, int index, int count, GetRank get_rank) {
  if (index > 0) role.parent_rank = get_rank((index - 1) / 2);
  for (int child = 2 * index + 1; child < std::min(2 * index + 3, count); ++child) {
    role.child_ranks[role.child_count++] = get_rank(child);
  }
}

}  // namespace

// The groups that the levels so far have formed, within a node or within the communicator.
struct Hierarchy::Units {
  std::vector<int> bounds;  // positions
  int own_unit = 0;

  int get_count() const { return static_cast<int>(bounds.size()) - 1; }
};

Hierarchy::Hierarchy(const RankOrder& order, int rank, bool is_oversubscribed)
    : order_(order), position_(order.get_position(rank)), node_(order.find_node(position_)) {
  const Interval node = order.get_node_positions(node_);
  const Units local_ranks{list_integers(node.begin, node.end), position_ - node.begin};
  const int local_radix = is_oversubscribed ? kOversubscribedRadix : kRadix;
  if (order.get_node_count() == 1) {
    append_exchange_levels(append_tree_levels(local_ranks, local_radix, is_oversubscribed ? kRadix : kRadix * kRadix),
                           kRadix);
    return;
  }
  append_tree_levels(local_ranks, local_radix, 1);
  node_level_count_ = levels_.size();
  Units nodes{{}, node_};
  for (int index = 0; index <= order.get_node_count(); ++index) nodes.bounds.push_back(order.get_first_position(index));
  // Between nodes, a hop costs more than the packets of a wider exchange, and than those of a second exchange unless
  // every node takes part in it (journal/network-path.md).
  const int max_unit_count = order.get_node_count() > kRadix * kRadix ? kRadix * kRadix : kMaxNodeExchangeSize;
  append_exchange_levels(append_tree_levels(nodes, kRadix, max_unit_count), kMaxNodeExchangeSize);
}

Hierarchy::Units Hierarchy::append_tree_levels(Units units, int radix, int max_unit_count) {
  while (units.get_count() > max_unit_count) {
    const int first = units.own_unit / radix * radix;
    const int last = std::min(first + radix, units.get_count());
    if (last - first > 1) {
      levels_.push_back({{units.bounds.begin() + first, units.bounds.begin() + last + 1}, units.own_unit - first});
    }
    Units groups{{}, units.own_unit / radix};
    for (int unit = 0; unit < units.get_count(); unit += radix) groups.bounds.push_back(units.bounds[unit]);
    groups.bounds.push_back(units.bounds.back());
    units = std::move(groups);
  }
  tree_level_count_ = levels_.size();
  return units;
}

// The groups of the first exchange differ in size by at most one, which balances the second.
void Hierarchy::append_exchange_levels(const Units& units, int max_single_exchange_size) {
  const int unit_count = units.get_count();
  int group_count = 1;
  while (unit_count > max_single_exchange_size && group_count * group_count < unit_count) group_count *= 2;
  std::vector<int> group_bounds;
  for (int group = 0; group <= group_count; ++group) group_bounds.push_back(group * unit_count / group_count);
  const auto group_end = std::upper_bound(group_bounds.begin(), group_bounds.end(), units.own_unit);
  append_exchange_level(units, list_integers(*(group_end - 1), *group_end));
  append_exchange_level(units, group_bounds);
}

// Subgroup i consists of the units [unit_bounds[i], unit_bounds[i + 1]), whose leaders all hold its data. The leader of
// a subgroup's j-th unit receives from the j-th unit, cyclically, of each other subgroup.
void Hierarchy::append_exchange_level(const Units& units, std::span<const int> unit_bounds) {
  if (unit_bounds.size() <= 2) return;
  Level& level = levels_.emplace_back();
  for (const int unit : unit_bounds) level.bounds.push_back(units.bounds[unit]);
  level.own_subgroup =
      static_cast<int>(std::upper_bound(unit_bounds.begin(), unit_bounds.end(), units.own_unit) - unit_bounds.begin()) -
      1;
  const auto get_units = [&](int subgroup) { return Interval{unit_bounds[subgroup], unit_bounds[subgroup + 1]}; };
  const auto get_leader_rank = [&](int unit) { return order_.get_rank(units.bounds[unit]); };
  const Interval own_units = get_units(level.own_subgroup);
  const int own_index = units.own_unit - own_units.begin;
  const int subgroup_count = level.get_subgroup_count();
  for (int subgroup = 0; subgroup < subgroup_count; ++subgroup) {
    const Interval sources = get_units(subgroup);
    level.exchange_sources.push_back(get_leader_rank(sources.begin + own_index % sources.get_size()));
  }
  for (int distance = 1; distance < subgroup_count; ++distance) {
    const Interval destinations = get_units((level.own_subgroup + distance) % subgroup_count);
    for (int unit = destinations.begin + own_index; unit < destinations.end; unit += own_units.get_size()) {
      level.exchange_destinations.push_back(get_leader_rank(unit));
    }
  }
}

Role Hierarchy::find_role(int root_position, std::size_t tree_level_count) const {
  Role role{.root_position = root_position, .subtree = {position_, position_ + 1}};
  for (; role.led_level_count < tree_level_count; ++role.led_level_count) {
    const Interval group = levels_[role.led_level_count].get_positions();
    const int leader_position = group.get_leader(root_position);
    if (leader_position != position_) {
      role.parent_rank = order_.get_rank(leader_position);
      break;
    }
    role.subtree = group;
  }
  role.levels = std::span(levels_).first(role.parent_rank ? role.led_level_count : levels_.size());
  return role;
}

Role Hierarchy::get_exchange_role() const { return find_role(0, tree_level_count_); }

Role Hierarchy::get_node_leader_role(bool uses_exchanges) const {
  Role role = get_allreduce_role(uses_exchanges);
  role.first_level_index = node_level_count_;
  return role;
}

BinaryTreeRole Hierarchy::get_binary_tree_role(int root) const {
  const int root_position = order_.get_position(root);
  const int leader_position = order_.get_node_positions(node_).get_leader(root_position);
  BinaryTreeRole role;
  if (leader_position == position_) {
    const int node_count = order_.get_node_count();
    const int root_node = order_.find_node(root_position);
    add_heap_neighbors(role, (node_ - root_node + node_count) % node_count, node_count, [&](int index) {
      return order_.get_rank(order_.get_node_positions((root_node + index) % node_count).get_leader(root_position));
    });
  }
  add_node_neighbors(role, leader_position);
  return role;
}

BinaryTreeRole Hierarchy::get_node_binary_tree_role() const {
  BinaryTreeRole role;
  add_node_neighbors(role, order_.get_first_position(node_));
  return role;
}

void Hierarchy::add_node_neighbors(BinaryTreeRole& role, int leader_position) const {
  const Interval node = order_.get_node_positions(node_);
  const int size = node.get_size();
  add_heap_neighbors(role, (position_ - leader_position + size) % size, size, [&](int index) {
    return order_.get_rank(node.begin + (leader_position - node.begin + index) % size);
  });
}

}  // namespace libra
