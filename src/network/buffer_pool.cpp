#include "network/buffer_pool.h"

#include <bit>

namespace libra {

BufferPool::Buffer BufferPool::acquire(std::size_t min_capacity) {
  const std::size_t capacity = std::bit_ceil(min_capacity);
  auto& buffers = idle_buffers_.at(std::countr_zero(capacity));
  if (buffers.empty()) return {new std::byte[capacity], {this, capacity}};
  Buffer buffer(buffers.back().release(), {this, capacity});
  buffers.pop_back();
  idle_byte_count_ -= capacity;
  return buffer;
}

void BufferPool::release(std::byte* data, std::size_t capacity) {
  std::unique_ptr<std::byte[]> buffer(data);
  if (idle_byte_count_ + capacity > kMaxIdleByteCount) return;
  idle_buffers_[std::countr_zero(capacity)].push_back(std::move(buffer));
  idle_byte_count_ += capacity;
}

}  // namespace libra
