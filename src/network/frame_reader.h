// Splits the bytes of one connection into verified frames, in place.
//
// Reads fill a window at the start of the buffer. A frame that crosses the window's end is read to its own end and
// no further, after which the buffer is empty again. So no payload moves, and the memory in use stays in the cache.
#pragma once

#include <optional>

#include "network/buffer_pool.h"
#include "network/frame.h"

namespace libra {

struct Frame {
  FrameHeader header;
  ByteView payload;
};

class FrameReader {
 public:
  static constexpr std::size_t kDefaultWindowSize = 256 * kKiB;

  FrameReader(BufferPool& pool, const FrameKey& key, std::size_t window_size = kDefaultWindowSize)
      : pool_(pool), key_(key), window_size_(window_size) {}

  // Returns the nonempty destination of the next read. After each read, call add_input and then read_frame until it
  // returns nothing.
  MutableByteView get_input_buffer();
  void add_input(std::size_t byte_count) { end_ += byte_count; }

  // The payload is valid until the next call of any member function.
  std::optional<Frame> read_frame();

  bool has_partial_frame() const { return begin_ < end_; }
  // Once set, the reader yields no more frames.
  bool is_corrupted() const { return is_corrupted_; }

 private:
  ByteView get_pending_bytes() const { return {buffer_.get() + begin_, end_ - begin_}; }
  void compact_buffer();

  BufferPool& pool_;
  FrameKey key_;
  std::size_t window_size_;
  BufferPool::Buffer buffer_;  // Held only during a read and while a frame is incomplete.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t frame_end_ = 0;  // Of the last valid header.
  bool is_corrupted_ = false;
};

}  // namespace libra
