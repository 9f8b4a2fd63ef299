#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.h"

namespace libra {

// Assigns consecutive world ranks to nodes. Every node has at least one rank.
class Placement {
 public:
  Placement() = default;
  explicit Placement(const std::vector<int>& rank_counts) {
    for (const int rank_count : rank_counts) first_ranks_.push_back(first_ranks_.back() + rank_count);
  }

  // The first rank_count % node_count nodes get one more rank than the others.
  static Placement create_even(int rank_count, int node_count) {
    std::vector<int> rank_counts(node_count, rank_count / node_count);
    std::fill_n(rank_counts.begin(), rank_count % node_count, rank_count / node_count + 1);
    return Placement(rank_counts);
  }

  int get_rank_count() const { return first_ranks_.back(); }
  int get_node_count() const { return static_cast<int>(first_ranks_.size()) - 1; }
  int get_first_rank(int node_index) const { return first_ranks_[node_index]; }
  int get_local_rank_count(int node_index) const { return first_ranks_[node_index + 1] - first_ranks_[node_index]; }
  int get_node_index(int rank) const {
    return static_cast<int>(std::upper_bound(first_ranks_.begin(), first_ranks_.end(), rank) - first_ranks_.begin()) -
           1;
  }
  bool operator==(const Placement& other) const = default;

  LIBRA_FIELDS(first_ranks_)

 private:
  std::vector<int> first_ranks_{0};
};

}  // namespace libra
