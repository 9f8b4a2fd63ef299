#pragma once

#include <span>
#include <vector>

#include "base/ref.h"
#include "communicator/range_map.h"

namespace libra {

// The values of MPI_UNDEFINED and MPI_PROC_NULL.
inline constexpr int kUndefined = -32766;
inline constexpr int kProcNull = -3;

// An immutable ordered set of world ranks, stored as strided ranges in both directions. A group of one range, such as
// the world, takes O(1) memory and time at any size. group_operations.h derives groups from others.
class Group : public RefCounted {
 public:
  Group() = default;
  // The world ranks first_world_rank + i * stride for i in [0, size). `stride` is not zero.
  Group(int first_world_rank, int stride, int size);
  // `world_ranks` are distinct.
  explicit Group(std::span<const int> world_ranks);

  int get_size() const { return size_; }
  // `rank` is in [0, size).
  int get_world_rank(int rank) const { return world_ranks_.get_value(rank); }
  // Returns kUndefined if `world_rank` is not a member.
  int find_rank(int world_rank) const { return ranks_.find_value(world_rank).value_or(kUndefined); }
  bool contains(int world_rank) const { return find_rank(world_rank) != kUndefined; }
  std::vector<int> list_world_ranks() const;
  // Runs with consecutive ranks as keys and world ranks as values. Equal groups have equal ranges.
  std::span<const RangeMap::Run> get_ranges() const { return world_ranks_.get_runs(); }

 private:
  void set_range(int first_world_rank, int stride);

  int size_ = 0;
  RangeMap world_ranks_;
  RangeMap ranks_;
};

}  // namespace libra
