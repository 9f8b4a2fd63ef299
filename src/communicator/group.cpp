#include "communicator/group.h"

#include <algorithm>

namespace libra {

Group::Group(int first_world_rank, int stride, int size) : size_(size) {
  if (size == 1) stride = 1;
  world_ranks_ = RangeMap({0, 1, first_world_rank, stride, size});
  ranks_ = stride > 0 ? RangeMap({first_world_rank, stride, 0, 1, size})
                      : RangeMap({first_world_rank + (size - 1) * stride, -stride, size - 1, -1, size});
}

Group::Group(std::span<const int> world_ranks) : size_(static_cast<int>(world_ranks.size())) {
  std::vector<std::pair<int, int>> entries(size_);
  for (int rank = 0; rank < size_; ++rank) entries[rank] = {rank, world_ranks[rank]};
  world_ranks_ = RangeMap(entries);
  for (auto& [key, value] : entries) std::swap(key, value);
  if (!std::is_sorted(entries.begin(), entries.end())) std::sort(entries.begin(), entries.end());
  ranks_ = RangeMap(entries);
}

std::vector<int> Group::list_world_ranks() const {
  std::vector<int> world_ranks;
  world_ranks.reserve(size_);
  for (const RangeMap::Run& range : get_ranges()) {
    for (int index = 0; index < range.count; ++index) {
      world_ranks.push_back(range.first_value + index * range.value_stride);
    }
  }
  return world_ranks;
}

}  // namespace libra
