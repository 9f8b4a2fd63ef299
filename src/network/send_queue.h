#pragma once

#include <cstdint>
#include <deque>

#include "network/buffer_pool.h"

namespace libra {

// A byte stream that is addressed by absolute offset and stored in pooled chunks. Each appended range is contiguous
// and never moves.
class SendQueue {
 public:
  explicit SendQueue(BufferPool& pool) : pool_(pool) {}

  MutableByteView append(std::size_t byte_count);

  // Returns the bytes from `offset`, which is below the end offset and not released, to the end of their chunk.
  MutableByteView get_contiguous_bytes(std::uint64_t offset) const;

  void release_before(std::uint64_t offset);
  std::uint64_t get_end_offset() const { return end_offset_; }

 private:
  struct Chunk {
    BufferPool::Buffer buffer;
    std::size_t size;
    std::uint64_t end_offset;
  };

  void add_chunk(std::size_t min_capacity);

  BufferPool& pool_;
  std::deque<Chunk> chunks_;
  std::uint64_t end_offset_ = 0;
};

}  // namespace libra
