#include "network/frame_reader.h"

#include <algorithm>
#include <cstring>

#include "network/channel.h"

namespace libra {

MutableByteView FrameReader::get_input_buffer() {
  if (!buffer_) buffer_ = pool_.acquire(window_size_ + get_frame_size(kMaxMessageSize));
  return {buffer_.get() + end_, std::max(window_size_, frame_end_) - end_};
}

std::optional<Frame> FrameReader::read_frame() {
  const ByteView pending = get_pending_bytes();
  if (pending.size() < sizeof(FrameHeader)) {
    compact_buffer();
    return std::nullopt;
  }
  const FrameHeader header = read_frame_header(pending);
  is_corrupted_ = !is_header_valid(header, key_);
  if (is_corrupted_) return std::nullopt;
  frame_end_ = begin_ + get_frame_size(header.payload_size);
  if (frame_end_ > end_) return std::nullopt;
  is_corrupted_ = !is_tag_valid(pending.first(frame_end_ - begin_), key_);
  if (is_corrupted_) return std::nullopt;
  begin_ = frame_end_;
  return Frame{header, pending.subspan(sizeof header, header.payload_size)};
}

// Moves an incomplete header to the start of the buffer, or releases an empty buffer.
void FrameReader::compact_buffer() {
  if (has_partial_frame()) {
    std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
  } else {
    buffer_.reset();
  }
  end_ -= begin_;
  begin_ = frame_end_ = 0;
}

}  // namespace libra
