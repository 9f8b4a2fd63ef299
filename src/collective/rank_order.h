#pragma once

#include <span>
#include <vector>

#include "communicator/range_map.h"

namespace libra {

// The half-open interval [begin, end).
struct Interval {
  int begin = 0;
  int end = 0;

  int get_size() const { return end - begin; }
  bool contains(int value) const { return begin <= value && value < end; }
  // For an interval of positions: the member that represents it in a tree whose root is at `root_position`.
  int get_leader(int root_position) const { return contains(root_position) ? root_position : begin; }
  bool operator==(const Interval& other) const = default;
};

// The ranks of a communicator, sorted by node. A rank's index in this order is its position. Nodes are numbered in the
// order of their lowest ranks, and ranks ascend within a node, so rank 0 has position 0.
// Memory: O(nodes) and the strided runs of the permutation.
class RankOrder {
 public:
  // `node_indices` has the job's node index for each rank.
  explicit RankOrder(std::span<const int> node_indices);

  int get_size() const { return node_bounds_.back(); }
  int get_rank(int position) const { return ranks_.get_value(position); }
  int get_position(int rank) const { return positions_.get_value(rank); }

  int get_node_count() const { return static_cast<int>(node_bounds_.size()) - 1; }
  int get_max_node_size() const { return max_node_size_; }
  // `node` may be the node count, which gives the size.
  int get_first_position(int node) const { return node_bounds_[node]; }
  Interval get_node_positions(int node) const { return {node_bounds_[node], node_bounds_[node + 1]}; }
  int find_node(int position) const;

 private:
  RangeMap ranks_;
  RangeMap positions_;
  std::vector<int> node_bounds_{0};
  int max_node_size_ = 0;
};

// A division of the positions into consecutive intervals, the units: the nodes, or the ranks of a single node.
class Partition {
 public:
  explicit Partition(const RankOrder& order);
  // The units have similar sizes: a small node joins its neighbour, and very uneven nodes give way to equal intervals.
  static Partition create_balanced(const RankOrder& order);

  const RankOrder& get_order() const { return order_; }
  int get_unit_count() const { return is_by_rank() ? order_.get_size() : static_cast<int>(bounds_.size()) - 1; }
  int find_min_unit_size() const;
  int find_max_unit_size() const;
  int find_unit(int position) const;
  int get_first_position(int unit) const { return is_by_rank() ? unit : bounds_[unit]; }
  Interval get_positions(int unit) const { return {get_first_position(unit), get_first_position(unit + 1)}; }
  int get_leader_rank(int unit) const { return order_.get_rank(get_first_position(unit)); }
  // Adds cyclically. The magnitude of `distance` is at most the unit count.
  int shift_unit(int unit, int distance) const { return (unit + distance + get_unit_count()) % get_unit_count(); }

 private:
  bool is_by_rank() const { return bounds_.empty(); }

  const RankOrder& order_;
  std::vector<int> bounds_;
};

}  // namespace libra
