// The routes of an alltoall of short blocks of one size among U units of up to m ranks.
//
// Each unit is divided into the same number of lanes. A lane's leader collects from all members of its unit the blocks
// for that lane of every unit, as one bundle per unit. The leaders of a lane exchange the bundles, and each passes the
// blocks on to the members of its lane. Large blocks take several rounds, each with one slice of every block.
//
// Invariant: bundle d is destined for the unit at distance d from its origin, and after step k it has travelled the
// distance given by the lowest k digits of d in base `radix` (Bruck).
// Cost: a unit talks to (radix - 1) * steps others, and sends them its data once per step at most. The radix rises up
// to U, which is one step, as long as the messages stay long.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "collective/rank_order.h"

namespace libra {

// journal/dense-nodes.md has the measurements.
struct AlltoallSizes {
  // A rank's slices of all blocks.
  std::int64_t max_row_bytes = 2 * kMiB;
  // A leader's bundles, of which it holds three copies. More lanes spread the copying over more cores, but make the
  // messages shorter, so the array grows with the unit.
  std::int64_t array_bytes_per_member = 16 * kKiB;
  std::int64_t min_array_bytes = 512 * kKiB;
  std::int64_t max_array_bytes = 4 * kMiB;
  // A message between nodes costs about as much as forwarding this many bytes.
  std::int64_t min_message_bytes = 8 * kKiB;
};

class AlltoallLayout {
 public:
  // `order` must outlive this object.
  AlltoallLayout(const RankOrder& order, std::int64_t block_byte_count, const AlltoallSizes& sizes = {});

  const Partition& get_units() const { return units_; }
  int get_max_unit_size() const { return max_unit_size_; }
  int get_lane_count() const { return lane_count_; }
  int get_max_lane_size() const { return (max_unit_size_ - 1) / lane_count_ + 1; }
  int get_radix() const { return radix_; }
  std::int64_t get_slice_byte_count() const { return slice_byte_count_; }

  // The first position is the leader's.
  Interval get_lane_positions(int unit, int lane) const {
    const Interval positions = units_.get_positions(unit);
    return {positions.begin + positions.get_size() * lane / lane_count_,
            positions.begin + positions.get_size() * (lane + 1) / lane_count_};
  }
  int find_lane(int unit, int position) const {
    const Interval positions = units_.get_positions(unit);
    return ((position - positions.begin + 1) * lane_count_ - 1) / positions.get_size();
  }

  // Calls visit(distance, block_count) for each bundle that `unit` sends to the unit at `digit * weight` from it.
  // `weight` is a power of the radix.
  template <typename Visit>
  void visit_bundles(int unit, int lane, int weight, int digit, Visit visit) const {
    const int unit_count = units_.get_unit_count();
    for (std::int64_t first = std::int64_t{digit} * weight; first < unit_count;
         first += std::int64_t{radix_} * weight) {
      const int first_distance = static_cast<int>(first);
      const int lane_size = get_lane_positions(units_.shift_unit(unit, first_distance), lane).get_size();
      for (int distance = first_distance; distance < std::min(first_distance + weight, unit_count); ++distance) {
        visit(distance, lane_size * max_unit_size_);
      }
    }
  }

 private:
  Partition units_;
  int max_unit_size_;
  std::int64_t slice_byte_count_;
  int lane_count_;
  int radix_;
};

}  // namespace libra
