#pragma once

#include <cstddef>
#include <map>
#include <new>
#include <utility>

#include "base/bytes.h"

namespace libra {

// Recycles the memory of large unexpected fragments. The heap returns it to the kernel after each step of a program,
// and the page faults then cost more than the copies.
//
// Invariant: buffers are idle only while they and those in use take at most kMaxByteCount, so the pool does not raise
// the peak of a receiver that is near its bound.
class FragmentPool {
 public:
  static constexpr std::size_t kMinPooledSize = 8 * kKiB;
  static constexpr std::size_t kMaxByteCount = 4 * kMiB;

  FragmentPool() = default;
  FragmentPool(const FragmentPool&) = delete;
  ~FragmentPool() {
    while (idle_byte_count_ > 0) free_idle_buffer();
  }

  void* allocate(std::size_t byte_count) {
    if (idle_byte_count_ > 0) [[unlikely]] {
      if (const auto list = idle_lists_.find(byte_count); list != idle_lists_.end()) return take_buffer(list);
      while (idle_byte_count_ > 0 && total_byte_count_ + byte_count > kMaxByteCount) free_idle_buffer();
    }
    void* buffer = ::operator new(byte_count);
    total_byte_count_ += byte_count;
    return buffer;
  }

  void free(void* buffer, std::size_t byte_count) {
    if (byte_count < kMinPooledSize || total_byte_count_ > kMaxByteCount) return delete_buffer(buffer, byte_count);
    try {
      IdleBuffer*& head = idle_lists_[byte_count];
      head = new (buffer) IdleBuffer{head};
      idle_byte_count_ += byte_count;
    } catch (const std::bad_alloc&) {
      delete_buffer(buffer, byte_count);
    }
  }

  std::size_t get_idle_byte_count() const { return idle_byte_count_; }

 private:
  struct IdleBuffer {
    IdleBuffer* next;
  };
  using IdleLists = std::map<std::size_t, IdleBuffer*>;  // by size; none is empty

  void* take_buffer(IdleLists::iterator list) {
    IdleBuffer* buffer = std::exchange(list->second, list->second->next);
    idle_byte_count_ -= list->first;
    if (list->second == nullptr) idle_lists_.erase(list);
    return buffer;
  }

  void delete_buffer(void* buffer, std::size_t byte_count) {
    ::operator delete(buffer);
    total_byte_count_ -= byte_count;
  }

  void free_idle_buffer() {
    const std::size_t byte_count = idle_lists_.begin()->first;
    delete_buffer(take_buffer(idle_lists_.begin()), byte_count);
  }

  IdleLists idle_lists_;
  std::size_t idle_byte_count_ = 0;
  std::size_t total_byte_count_ = 0;
};

}  // namespace libra
