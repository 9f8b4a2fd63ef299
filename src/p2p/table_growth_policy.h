#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace libra {

// A hash table with this many keys trades probes and rehashes for memory: it takes 9 to 11 B per key, not 16 to 32.
inline constexpr std::size_t kDenseKeyCount = 1 << 15;
inline constexpr float kDenseLoadFactor = 0.9F;

// A GrowthPolicy of tsl::robin_set, which prescribes the method names. A small table starts empty and doubles, and a
// dense one grows by a quarter.
class TableGrowthPolicy {
 public:
  explicit TableGrowthPolicy(std::size_t bucket_count) : bucket_count_(std::max<std::size_t>(bucket_count, 1)) {}

  std::size_t bucket_for_hash(std::size_t hash) const noexcept {
    return bucket_count_ > kDenseKeyCount ? hash % bucket_count_ : hash & (bucket_count_ - 1);
  }
  std::size_t next_bucket_count() const {
    return bucket_count_ > kDenseKeyCount ? bucket_count_ + bucket_count_ / 4 : 2 * bucket_count_;
  }
  static std::size_t max_bucket_count() { return UINT32_MAX; }
  void clear() noexcept { bucket_count_ = 1; }

 private:
  std::size_t bucket_count_;
};

}  // namespace libra
