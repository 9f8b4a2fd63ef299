// Recycles the allocations of collective calls, so that a steady sequence of calls neither uses the heap nor faults in
// fresh pages. Free lists hold power-of-two size classes up to 2 MiB, and under 9 MiB in all.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace libra {
namespace memory_pool {

inline constexpr std::size_t kMinBlockSize = 64;
#ifdef __SANITIZE_ADDRESS__
inline constexpr std::size_t kMaxBlockSize = 0;  // Recycling would hide overflows and uses after free.
#else
inline constexpr std::size_t kMaxBlockSize = 2 * kMiB;
#endif
// A free list keeps this many bytes or kMinListLength blocks, whichever is more.
inline constexpr std::size_t kListByteLimit = 64 * kKiB;
inline constexpr std::size_t kMinListLength = 2;

struct FreeBlock {
  FreeBlock* next;
};

struct FreeList {
  FreeBlock* head = nullptr;
  std::size_t length = 0;
};

// Indexed by the binary logarithm of the block size.
inline std::array<FreeList, std::bit_width(kMaxBlockSize | kMinBlockSize)> free_lists;

constexpr int get_size_class(std::size_t byte_count) { return std::bit_width(std::max(byte_count, kMinBlockSize) - 1); }

}  // namespace memory_pool

// Both are inlined, because most sizes are constants.
[[gnu::always_inline]] inline void* allocate_pooled(std::size_t byte_count) {
  using namespace memory_pool;
  if (byte_count > kMaxBlockSize) return ::operator new(byte_count);
  const int size_class = get_size_class(byte_count);
  FreeList& list = free_lists[size_class];
  if (list.head == nullptr) return ::operator new (std::size_t{1} << size_class);
  --list.length;
  return std::exchange(list.head, list.head->next);
}

[[gnu::always_inline]] inline void free_pooled(void* memory, std::size_t byte_count) {
  using namespace memory_pool;
  if (byte_count > kMaxBlockSize) return ::operator delete(memory);
  const int size_class = get_size_class(byte_count);
  FreeList& list = free_lists[size_class];
  if (list.length >= std::max(kMinListLength, kListByteLimit >> size_class)) return ::operator delete(memory);
  ++list.length;
  list.head = new (memory) FreeBlock{list.head};
}

// Base of classes whose instances come from the pool.
struct PoolAllocated {
  static void* operator new(std::size_t byte_count) { return allocate_pooled(byte_count); }
  static void operator delete(void* memory, std::size_t byte_count) { free_pooled(memory, byte_count); }
};

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  T* allocate(std::size_t count) { return static_cast<T*>(allocate_pooled(count * sizeof(T))); }
  void deallocate(T* memory, std::size_t count) { free_pooled(memory, count * sizeof(T)); }
  bool operator==(const PoolAllocator& other) const = default;
};

template <typename T>
using PooledVector = std::vector<T, PoolAllocator<T>>;

// Uninitialised memory from the pool.
class PooledBlock {
 public:
  explicit PooledBlock(std::size_t byte_count)
      : data_(static_cast<std::byte*>(allocate_pooled(byte_count))), byte_count_(byte_count) {}
  PooledBlock(PooledBlock&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), byte_count_(other.byte_count_) {}
  ~PooledBlock() {
    if (data_ != nullptr) free_pooled(data_, byte_count_);
  }

  std::byte* get_data() const { return data_; }

 private:
  std::byte* data_;
  std::size_t byte_count_;
};

}  // namespace libra
