#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "transport/node_segment.h"

namespace libra {

// For each account.
inline constexpr std::int64_t kSendBufferLimit = 64 * kMiB;

// Sends that are staged before the program waits for them must not take the space of those that it does wait for.
enum class SendAccount : std::uint8_t { kAwaited, kUnawaited };

// Where the payload of a message lies in the send buffer.
struct StagedRange {
  std::uint32_t offset;
  SendAccount account;
};

// Shared memory for the payloads of standard sends that complete before their receives. Pages are allocated on first
// use, and first-fit allocation reuses them.
class SendBuffer {
 public:
  SendBuffer(const NodeSegment& segment, int local_index) : segment_(segment), local_index_(local_index) {}

  // Returns an offset, or nothing if the contents would exceed kSendBufferLimit or kMaxStagedMessageCount, or there is
  // no address range for the message.
  std::optional<std::size_t> allocate(std::int64_t byte_count, SendAccount account);
  void free(std::size_t offset, std::int64_t byte_count, SendAccount account);
  // Says why allocate has failed for an awaited send, as a predicate of the rank.
  std::string describe_shortage(std::int64_t byte_count) const;
  MutableByteView get_bytes() const { return mapping_.get_bytes(); }

 private:
  bool has_space(std::int64_t byte_count, SendAccount account) const {
    return used_byte_counts_[static_cast<std::size_t>(account)] + byte_count <= kSendBufferLimit;
  }
  bool try_map_range();
  void publish_used_end() const;

  const NodeSegment& segment_;
  const int local_index_;
  MemoryMapping mapping_;
  bool has_reported_failure_ = false;
  std::array<std::int64_t, 2> used_byte_counts_{};  // by account
  std::uint32_t message_count_ = 0;
  std::map<std::size_t, std::size_t> free_ranges_{{0, kSendBufferRangeSize}};  // begin to end; never adjacent
};

}  // namespace libra
