#include "network/send_queue.h"

#include <algorithm>

namespace libra {
namespace {

constexpr std::size_t kFirstChunkCapacity = 4 * kKiB;
constexpr std::size_t kMaxGrownChunkCapacity = 256 * kKiB;

}  // namespace

MutableByteView SendQueue::append(std::size_t byte_count) {
  if (chunks_.empty() || chunks_.back().size + byte_count > BufferPool::get_capacity(chunks_.back().buffer)) {
    add_chunk(byte_count);
  }
  Chunk& chunk = chunks_.back();
  const MutableByteView bytes(chunk.buffer.get() + chunk.size, byte_count);
  chunk.size += byte_count;
  chunk.end_offset = end_offset_ += byte_count;
  return bytes;
}

MutableByteView SendQueue::get_contiguous_bytes(std::uint64_t offset) const {
  const Chunk& chunk = *std::partition_point(chunks_.begin(), chunks_.end(),
                                             [&](const Chunk& candidate) { return candidate.end_offset <= offset; });
  return MutableByteView(chunk.buffer.get(), chunk.size).last(chunk.end_offset - offset);
}

ByteView SendQueue::resolve_bytes(std::uint64_t offset) const {
  const ByteView bytes = get_contiguous_bytes(offset);
  const auto next = std::ranges::upper_bound(references_, offset, {}, &Reference::end_offset);
  if (next == references_.end()) return bytes;
  if (offset >= next->get_begin_offset()) return next->bytes.last(next->end_offset - offset);
  return bytes.first(std::min<std::size_t>(bytes.size(), next->get_begin_offset() - offset));
}

ByteView SendQueue::find_reference(std::uint64_t end_offset) const {
  const auto entry = std::ranges::lower_bound(references_, end_offset, {}, &Reference::end_offset);
  return entry != references_.end() && entry->end_offset == end_offset ? entry->bytes : ByteView();
}

void SendQueue::copy_references(ByteView source) {
  std::erase_if(references_, [&](const Reference& reference) {
    const ByteView bytes = reference.bytes;
    if (bytes.data() < source.data() || bytes.data() + bytes.size() > source.data() + source.size()) return false;
    std::copy(bytes.begin(), bytes.end(), get_contiguous_bytes(reference.get_begin_offset()).begin());
    return true;
  });
}

void SendQueue::release_before(std::uint64_t offset) {
  std::erase_if(references_, [&](const Reference& reference) { return reference.end_offset <= offset; });
  while (!chunks_.empty() && chunks_.front().end_offset <= offset) chunks_.pop_front();
}

void SendQueue::add_chunk(std::size_t min_capacity) {
  const std::size_t grown_capacity =
      chunks_.empty() ? kFirstChunkCapacity
                      : std::min(2 * BufferPool::get_capacity(chunks_.back().buffer), kMaxGrownChunkCapacity);
  chunks_.push_back({pool_.acquire(std::max(min_capacity, grown_capacity)), 0, end_offset_});
}

}  // namespace libra
