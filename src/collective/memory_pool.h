// Recycles the small allocations of collective calls, so that a steady sequence of calls does not use the heap.
// Free lists hold power-of-two size classes up to 16 KiB, with a bounded length; larger requests go to the heap.
#pragma once

#include <cstddef>
#include <vector>

namespace libra {

void* allocate_pooled(std::size_t byte_count);
void free_pooled(void* memory, std::size_t byte_count);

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

}  // namespace libra
