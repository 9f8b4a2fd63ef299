#pragma once

#include <sys/mman.h>

#include <new>
#include <vector>

namespace coastal {

// Aligns arrays to a cache line for vector loads, and large ones to a huge page, which saves address translations.
template <typename Value>
struct ArrayAllocator {
  using value_type = Value;
  static constexpr std::size_t kCacheLineSize = 64;
  static constexpr std::size_t kHugePageSize = 2 << 20;

  static std::size_t get_alignment(std::size_t count) {
    return count * sizeof(Value) >= kHugePageSize ? kHugePageSize : kCacheLineSize;
  }

  Value* allocate(std::size_t count) {
    void* data = ::operator new (count * sizeof(Value), std::align_val_t{get_alignment(count)});
#ifdef MADV_HUGEPAGE
    if (get_alignment(count) == kHugePageSize) ::madvise(data, count * sizeof(Value), MADV_HUGEPAGE);
#endif
    return static_cast<Value*>(data);
  }

  void deallocate(Value* data, std::size_t count) { ::operator delete (data, std::align_val_t{get_alignment(count)}); }
  bool operator==(const ArrayAllocator& other) const = default;
};

using Array = std::vector<double, ArrayAllocator<double>>;

}  // namespace coastal
