#pragma once

#include <algorithm>
#include <optional>

#include "transport/node_segment.h"

namespace libra {

// The word that decides who supplies the payload of a rendezvous send.
//
// It starts open. Either the sender copies the payload to its send buffer and marks it staged, and then any process
// of the node can serve clearances without the sender; or the first clearance marks it claimed, and then the payload
// comes from the program's buffer. Both transitions are one compare-and-swap, so exactly one happens.
//
// A synchronous send is never staged, and starts withdrawable instead. Either a receiver on this node reserves it
// before a match or a probe, or the sender withdraws it to complete a cancellation.
class TransferSlot {
 public:
  TransferSlot(const NodeSegment& segment, int sender_rank, std::uint32_t slot_index)
      : segment_(segment),
        local_index_(segment.get_local_index(sender_rank)),
        word_(segment.get_transfer_slot(local_index_, slot_index)) {}

  void open() { word_.store(kOpen, std::memory_order_relaxed); }
  bool is_open() const { return get_state(word_.load(std::memory_order_relaxed)) == kOpen; }
  // `buffer_offset` is a multiple of kCacheLineSize.
  bool try_mark_staged(std::size_t buffer_offset) {
    return try_change_word(kOpen, static_cast<std::uint32_t>(buffer_offset) | kStaged);
  }
  // Returns true if the payload is staged, and otherwise claims the slot.
  bool claim_unless_staged() { return !try_change_word(kOpen, kClaimed) && get_state(word_.load()) == kStaged; }

  void open_withdrawable() { word_.store(kWithdrawable, std::memory_order_relaxed); }
  bool try_withdraw() { return try_change_word(kWithdrawable, kWithdrawn); }
  // Returns false if the send is withdrawn. It changes no slot that is not withdrawable.
  bool try_reserve() { return try_change_word(kWithdrawable, kClaimed) || word_.load() != kWithdrawn; }

  // Copies staged bytes. It reads through the descriptor, so the sender's pages do not join the caller's resident set.
  void read_staged_bytes(std::int64_t message_offset, MutableByteView output) const {
    if (try_read(message_offset, output)) return;
    // The kernel does not write to a protected page. A store raises the signal, which the program may handle.
    Bytes copy(output.size());
    const bool has_read = try_read(message_offset, copy);
    LIBRA_ASSERT(has_read);
    std::ranges::copy(copy, output.begin());
  }

 private:
  // Once staged, the word is the sum of the state and the offset in the send buffer.
  enum State : std::uint32_t { kOpen, kClaimed, kStaged, kWithdrawable, kWithdrawn };
  static_assert(kSendBufferRangeSize <= UINT32_MAX);

  static State get_state(std::uint32_t word) { return static_cast<State>(word % kCacheLineSize); }
  std::size_t get_buffer_offset() const { return word_.load() - kStaged; }

  bool try_read(std::int64_t message_offset, MutableByteView output) const {
    const std::size_t position = segment_.get_send_buffer_offset(local_index_) + get_buffer_offset();
    return ::pread(segment_.get_memory_descriptor(), output.data(), output.size(),
                   static_cast<off_t>(position) + message_offset) == std::ssize(output);
  }

  bool try_change_word(State state, std::uint32_t next_word) {
    std::uint32_t word = word_.load();
    return word == state && word_.compare_exchange_strong(word, next_word);
  }

  const NodeSegment& segment_;
  int local_index_;
  std::atomic<std::uint32_t>& word_;
};

}  // namespace libra
