// Recycles the allocations of collective calls, so that a steady sequence of calls neither uses the heap nor faults in
// fresh pages. Free lists hold power-of-two size classes up to 2 MiB, and under 9 MiB in all.
#pragma once

#include <cstddef>
#include <utility>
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
