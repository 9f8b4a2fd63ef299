#include "communicator/range_map.h"

#include <algorithm>
#include <cstdint>

namespace libra {

RangeMap::RangeMap(const Run& run) {
  if (run.count > 0) runs_.push_back(run);
  build_index();
}

RangeMap::RangeMap(std::span<const std::pair<int, int>> entries) {
  for (const auto& [key, value] : entries) append_entry(key, value);
  runs_.shrink_to_fit();
  build_index();
}

const RangeMap::Run& RangeMap::search_runs(int key) const {
  const int bucket = (key - min_key_) >> bucket_shift_;
  const auto next =
      std::upper_bound(runs_.begin() + buckets_[bucket] + 1, runs_.begin() + buckets_[bucket + 1] + 1, key,
                       [](int searched_key, const Run& run) { return searched_key < run.first_key; });
  return *(next - 1);
}

void RangeMap::append_entry(int key, int value) {
  if (!runs_.empty()) {
    Run& run = runs_.back();
    if (run.count == 1) {
      run.key_stride = key - run.first_key;
      run.value_stride = value - run.first_value;
    }
    const std::int64_t count = run.count;
    if (key == run.first_key + count * run.key_stride && value == run.first_value + count * run.value_stride) {
      ++run.count;
      return;
    }
  }
  runs_.push_back({.first_key = key, .first_value = value, .count = 1});
}

void RangeMap::build_index() {
  if (runs_.empty()) return;
  min_key_ = runs_.front().first_key;
  max_key_ = runs_.back().first_key + (runs_.back().count - 1) * runs_.back().key_stride;
  const int run_count = static_cast<int>(runs_.size());
  if (run_count == 1) return;
  while (((max_key_ - min_key_) >> bucket_shift_) >= 2 * run_count) ++bucket_shift_;
  buckets_.resize(((max_key_ - min_key_) >> bucket_shift_) + 2);
  int run_index = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    const auto first_key = static_cast<std::int64_t>(min_key_ + (bucket << bucket_shift_));
    while (run_index + 1 < run_count && runs_[run_index + 1].first_key <= first_key) ++run_index;
    buckets_[bucket] = run_index;
  }
}

}  // namespace libra
