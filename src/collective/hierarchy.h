// Nested groups of positions: a group of one level is a subgroup of the next. The lower levels divide a node and the
// upper ones join nodes, with at most a radix of subgroups each.
//
// A rooted operation follows the tree in which each group's leader is the parent of its other subgroups' leaders. The
// groups do not depend on the root. An operation without a root replaces the top one or two levels by exchanges, in
// which all participants obtain the data of the whole group at once; this saves the hops down again.
// Cost: a rank stores O(radix * levels) integers, and sends O(radix) messages per level.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "collective/rank_order.h"

namespace libra {

// The group of one level that contains this rank.
struct Level {
  std::vector<int> bounds;  // Subgroup i has the positions [bounds[i], bounds[i + 1]).
  int own_subgroup = 0;
  // In an exchange: the ranks that need the data of this rank's subgroup, and for each subgroup the rank that sends it.
  std::vector<int> exchange_destinations;
  std::vector<int> exchange_sources;

  int get_subgroup_count() const { return static_cast<int>(bounds.size()) - 1; }
  Interval get_subgroup(int index) const { return {bounds[index], bounds[index + 1]}; }
  Interval get_positions() const { return {bounds.front(), bounds.back()}; }
};

// This rank's part in one operation.
struct Role {
  int root_position = 0;
  // From the bottom: the levels that it leads, then those at which it exchanges.
  std::span<const Level> levels;
  std::size_t led_level_count = 0;
  // The levels below it have been served by other means.
  std::size_t first_level_index = 0;
  std::optional<int> parent_rank;
  // The positions whose data passes through it.
  Interval subtree;
};

// This rank's neighbours in a binary tree over the nodes, with a binary tree inside each node.
struct BinaryTreeRole {
  std::optional<int> parent_rank;
  std::array<int, 4> child_ranks{};
  int child_count = 0;

  std::span<const int> get_children() const { return std::span(child_ranks).first(child_count); }
};

class Hierarchy {
 public:
  static constexpr int kRadix = 8;
  // On a host with more processes than cores, each level may cost a scheduling delay.
  static constexpr int kOversubscribedRadix = 32;
  static constexpr int kMaxNodeExchangeSize = 16;

  // `is_oversubscribed` is the same for all ranks of a node. `order` must outlive this object.
  Hierarchy(const RankOrder& order, int rank, bool is_oversubscribed);

  int get_position() const { return position_; }
  Interval get_node_positions() const { return order_.get_node_positions(node_); }
  const Level& get_level(std::size_t index) const { return levels_[index]; }
  std::size_t get_level_count() const { return levels_.size(); }

  Role get_tree_role(int root) const { return find_role(order_.get_position(root), levels_.size()); }
  Role get_exchange_role() const;
  // Without `uses_exchanges`, only rank 0 computes the result.
  Role get_allreduce_role(bool uses_exchanges) const { return uses_exchanges ? get_exchange_role() : get_tree_role(0); }
  // The part of a node leader's allreduce role that lies between nodes.
  Role get_node_leader_role(bool uses_exchanges) const;
  BinaryTreeRole get_binary_tree_role(int root) const;
  // The tree inside this rank's node alone, rooted at the node's lowest rank.
  BinaryTreeRole get_node_binary_tree_role() const;

  // Calls visit(subgroup, rank) for each rank that sends its subgroup's data to this one at role.levels[level_index].
  // At a led level these are the children.
  template <typename Visit>
  void visit_sources(const Role& role, std::size_t level_index, Visit visit) const {
    const Level& level = levels_[level_index];
    for (int subgroup = level.get_subgroup_count() - 1; subgroup >= 0; --subgroup) {
      if (subgroup == level.own_subgroup) continue;
      visit(subgroup, level_index < role.led_level_count
                          ? order_.get_rank(level.get_subgroup(subgroup).get_leader(role.root_position))
                          : level.exchange_sources[subgroup]);
    }
  }

  // The ranks to which this one sends its subgroup's data at role.levels[level_index].
  std::span<const int> get_destinations(const Role& role, std::size_t level_index) const {
    return level_index < role.led_level_count ? std::span<const int>() : levels_[level_index].exchange_destinations;
  }

 private:
  struct Units;

  Units append_tree_levels(Units units, int radix, int max_unit_count);
  void append_exchange_levels(const Units& units, int max_single_exchange_size);
  void append_exchange_level(const Units& units, std::span<const int> unit_bounds);
  Role find_role(int root_position, std::size_t tree_level_count) const;
  void add_node_neighbors(BinaryTreeRole& role, int leader_position) const;

  const RankOrder& order_;
  int position_;
  int node_;
  std::vector<Level> levels_;
  std::size_t node_level_count_ = 0;  // Set if there are several nodes.
  std::size_t tree_level_count_ = 0;  // The levels above them serve as exchanges.
};

}  // namespace libra
