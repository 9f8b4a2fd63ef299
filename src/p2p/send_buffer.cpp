#include "p2p/send_buffer.h"

#include <algorithm>
#include <cstdio>
#include <utility>

namespace libra {
namespace {

std::size_t compute_range_size(std::int64_t byte_count) {
  return round_up<std::size_t>(std::max<std::int64_t>(byte_count, 1), kCacheLineSize);
}

}  // namespace

// An exception would return the buffer of an announced send to the program, so without address space the send waits.
bool SendBuffer::try_map_range() {
  if (!get_bytes().empty()) return true;
  try {
    mapping_ = MemoryMapping(segment_.get_memory_descriptor(), segment_.get_send_buffer_offset(local_index_),
                             kSendBufferRangeSize);
    return true;
  } catch (const Error& error) {
    if (!std::exchange(has_reported_failure_, true)) {
      std::fprintf(stderr,
                   "libra: warning: rank %d has no send buffer, so its large sends wait for their receives: %s\n",
                   segment_.get_first_rank() + local_index_, error.what());
    }
    return false;
  }
}

std::optional<std::size_t> SendBuffer::allocate(std::int64_t byte_count, SendAccount account) {
  if (!has_space(byte_count, account) || message_count_ == kMaxStagedMessageCount || !try_map_range())
    return std::nullopt;
  const std::size_t size = compute_range_size(byte_count);
  const auto range = std::find_if(free_ranges_.begin(), free_ranges_.end(),
                                  [&](const auto& candidate) { return candidate.second - candidate.first >= size; });
  if (range == free_ranges_.end()) return std::nullopt;
  const auto [begin, end] = *range;
  free_ranges_.erase(range);
  if (begin + size < end) free_ranges_.emplace(begin + size, end);
  used_byte_counts_[static_cast<std::size_t>(account)] += byte_count;
  ++message_count_;
  publish_used_end();
  return begin;
}

void SendBuffer::free(std::size_t offset, std::int64_t byte_count, SendAccount account) {
  used_byte_counts_[static_cast<std::size_t>(account)] -= byte_count;
  --message_count_;
  std::size_t end = offset + compute_range_size(byte_count);
  auto next = free_ranges_.lower_bound(offset);
  if (next != free_ranges_.end() && next->first == end) {
    end = next->second;
    next = free_ranges_.erase(next);
  }
  if (next != free_ranges_.begin() && std::prev(next)->second == offset) {
    std::prev(next)->second = end;
  } else {
    free_ranges_.emplace(offset, end);
  }
  publish_used_end();
}

// An image leaves out the bytes beyond it. A freeze can come between any two instructions, like a signal.
void SendBuffer::publish_used_end() const {
  const bool is_end_free = !free_ranges_.empty() && free_ranges_.rbegin()->second == kSendBufferRangeSize;
  const std::size_t end = is_end_free ? free_ranges_.rbegin()->first : kSendBufferRangeSize;
  segment_.get_rank_status(local_index_)
      .send_buffer_end.store(static_cast<std::uint32_t>(end), std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

std::string SendBuffer::describe_shortage(std::int64_t byte_count) const {
  if (!has_space(byte_count, SendAccount::kAwaited)) {
    return format_text("cannot add {} bytes to {} bytes within the send buffer limit ({} MiB per rank)", byte_count,
                       used_byte_counts_[static_cast<std::size_t>(SendAccount::kAwaited)], kSendBufferLimit / kMiB);
  }
  if (message_count_ == kMaxStagedMessageCount) {
    return format_text("is at the send buffer limit ({} messages per rank)", message_count_);
  }
  if (get_bytes().empty() && has_reported_failure_) {
    return format_text("cannot map {} bytes for its send buffer (see ulimit -v)", kSendBufferRangeSize);
  }
  return format_text("has no contiguous {} bytes between the {} messages in its send buffer", byte_count,
                     message_count_);
}

}  // namespace libra
