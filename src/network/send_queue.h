#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "network/buffer_pool.h"

namespace libra {

// A byte stream that is addressed by absolute offset and stored in pooled chunks. Each appended range is contiguous
// and never moves. A reference stands for bytes of the stream that have space in a chunk but still lie elsewhere.
class SendQueue {
 public:
  explicit SendQueue(BufferPool& pool) : pool_(pool) {}

  MutableByteView append(std::size_t byte_count);

  // Returns the bytes from `offset`, which is below the end offset and not released, to the end of their chunk.
  MutableByteView get_contiguous_bytes(std::uint64_t offset) const;
  // The same bytes as the stream has them, up to the next start or end of a reference.
  ByteView resolve_bytes(std::uint64_t offset) const;

  // Makes `bytes` the end of the stream. They stay valid until they are released or copied.
  void add_reference(ByteView bytes) { references_.push_back({end_offset_, bytes}); }
  // Returns the reference that ends at `end_offset`, or an empty view.
  ByteView find_reference(std::uint64_t end_offset) const;
  // Replaces the references into `source` by copies.
  void copy_references(ByteView source);

  void release_before(std::uint64_t offset);
  std::uint64_t get_end_offset() const { return end_offset_; }

 private:
  struct Chunk {
    BufferPool::Buffer buffer;
    std::size_t size;
    std::uint64_t end_offset;
  };

  struct Reference {
    std::uint64_t end_offset;
    ByteView bytes;

    std::uint64_t get_begin_offset() const { return end_offset - bytes.size(); }
  };

  void add_chunk(std::size_t min_capacity);

  BufferPool& pool_;
  std::deque<Chunk> chunks_;
  std::vector<Reference> references_;  // By offset.
  std::uint64_t end_offset_ = 0;
};

}  // namespace libra
