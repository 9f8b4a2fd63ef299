// An immutable map between nonnegative integers, stored as runs in which both the key and the value advance by a
// constant stride.
//
// Invariant: the runs cover disjoint key intervals in ascending order. A table with at most two buckets per run narrows
// the binary search, so memory is O(runs) and a lookup is O(log runs) at worst and O(1) if the runs have similar
// lengths.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace libra {

class RangeMap {
 public:
  struct Run {
    int first_key = 0;
    int key_stride = 1;  // positive
    int first_value = 0;
    int value_stride = 1;
    int count = 0;

    bool operator==(const Run& other) const = default;
  };

  RangeMap() = default;
  explicit RangeMap(const Run& run);
  // `entries` are (key, value) pairs with strictly ascending keys.
  explicit RangeMap(std::span<const std::pair<int, int>> entries);

  // Requires that `key` is present and that the keys are consecutive.
  int get_value(int key) const {
    const Run& run = find_run(key);
    return run.first_value + (key - run.first_key) * run.value_stride;
  }

  std::optional<int> find_value(int key) const {
    if (key < min_key_ || key > max_key_) return std::nullopt;
    const Run& run = find_run(key);
    int index = key - run.first_key;
    if (run.key_stride != 1) {
      if (index % run.key_stride != 0) return std::nullopt;
      index /= run.key_stride;
    }
    if (index >= run.count) return std::nullopt;
    return run.first_value + index * run.value_stride;
  }

  std::span<const Run> get_runs() const { return runs_; }

 private:
  // Returns the last run that starts at or below `key`.
  const Run& find_run(int key) const { return buckets_.empty() ? runs_.front() : search_runs(key); }
  const Run& search_runs(int key) const;
  void append_entry(int key, int value);
  void build_index();

  std::vector<Run> runs_;
  int min_key_ = 0;
  int max_key_ = -1;
  // Element b is the index of the last run that starts at or below min_key_ + (b << bucket_shift_). Empty for one run.
  std::vector<int> buckets_;
  int bucket_shift_ = 0;
};

}  // namespace libra
