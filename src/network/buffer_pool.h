#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace libra {

// Recycles uninitialized buffers with power-of-two sizes, so that an idle link holds no memory and a busy one causes
// no page faults. The most recently released buffer, which is the likeliest to be cached, is reused first.
class BufferPool {
 public:
  struct Releaser {
    BufferPool* pool;
    std::size_t capacity;
    void operator()(std::byte* data) const { pool->release(data, capacity); }
  };
  // Returns to its pool, which outlives it, on destruction.
  using Buffer = std::unique_ptr<std::byte[], Releaser>;

  Buffer acquire(std::size_t min_capacity);
  static std::size_t get_capacity(const Buffer& buffer) { return buffer.get_deleter().capacity; }

 private:
  static constexpr std::size_t kMaxIdleByteCount = 32 * kMiB;

  void release(std::byte* data, std::size_t capacity);

  std::array<std::vector<std::unique_ptr<std::byte[]>>, 22> idle_buffers_;  // By the logarithm of the capacity.
  std::size_t idle_byte_count_ = 0;
};

}  // namespace libra
