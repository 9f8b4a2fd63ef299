#include "communicator/group.h"

#include <algorithm>

namespace libra {

Group::Group(int first_world_rank, int stride, int size) : size_(size) { set_range(first_world_rank, stride); }

void Group::set_range(int first_world_rank, int stride) {
  if (size_ == 1) stride = 1;
  world_ranks_ = RangeMap({0, 1, first_world_rank, stride, size_});
  ranks_ = stride > 0 ? RangeMap({first_world_rank, stride, 0, 1, size_})
                      : RangeMap({first_world_rank + (size_ - 1) * stride, -stride, size_ - 1, -1, size_});
}

Group::Group(std::span<const int> world_ranks) : size_(static_cast<int>(world_ranks.size())) {
  if (size_ == 0) return;
  const int stride = size_ == 1 ? 1 : world_ranks[1] - world_ranks[0];
  const auto has_other_stride = [&](int left, int right) { return right - left != stride; };
  if (std::ranges::adjacent_find(world_ranks, has_other_stride) == world_ranks.end()) {
    set_range(world_ranks[0], stride);
    return;
  }
  std::vector<std::pair<int, int>> entries(size_);
  for (int rank = 0; rank < size_; ++rank) entries[rank] = {rank, world_ranks[rank]};
  world_ranks_ = RangeMap(entries);
  for (auto& [key, value] : entries) std::swap(key, value);
  if (!std::is_sorted(entries.begin(), entries.end())) std::sort(entries.begin(), entries.end());
  ranks_ = RangeMap(entries);
}

std::vector<int> Group::list_world_ranks() const {
  std::vector<int> world_ranks(size_);
  for (const RangeMap::Run range : get_ranges()) {
    for (int index = 0; index < range.count; ++index) {
      world_ranks[range.first_key + index] = range.first_value + index * range.value_stride;
    }
  }
  return world_ranks;
}

}  // namespace libra
