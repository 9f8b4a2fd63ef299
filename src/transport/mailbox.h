// The shared-memory layout of one endpoint's incoming packets. All-zero memory is the initial state.
//
// The receiver owns all memory that holds its packets, so that memory does not grow with the number of senders. A
// sender starts on the shared ring and, if it keeps sending, moves to a lane: a ring of its own that needs no atomic
// read-modify-write. A payload lies in its slot, in the ring's data area or in a block, depending on its size.
#pragma once

#include <atomic>
#include <cstdint>

#include "transport/packet.h"

namespace libra {

inline constexpr int kMaxLocalRankCount = 16384;
inline constexpr std::uint32_t kRingSlotCount = 256;
inline constexpr std::uint32_t kRingDataSize = 32 * kKiB;
inline constexpr std::size_t kMaxSlotPayloadSize = 16;
inline constexpr std::size_t kMaxRingPayloadSize = 8 * kKiB;
inline constexpr std::uint32_t kLaneCount = 32;
inline constexpr int kBlockCount = 64;

// Processors prefetch cache lines in pairs, so fields with different writers are two lines apart.
inline constexpr std::size_t kSharingDistance = 2 * kCacheLineSize;

// Slots and data bytes used since the ring was created, modulo 2^32.
struct alignas(8) RingPosition {
  std::uint32_t slot_count;
  std::uint32_t byte_count;
};

struct alignas(kCacheLineSize) RingSlot {
  // The slot is published when this equals the slot_count of the position after it.
  std::atomic<std::uint32_t> sequence;
  std::uint32_t payload_size;
  PacketHeader header;
  union {
    std::byte payload[kMaxSlotPayloadSize];
    std::uint32_t block_index;
  };
};
static_assert(sizeof(RingSlot) == kCacheLineSize);

struct Ring {
  alignas(kSharingDistance) std::atomic<RingPosition> reserved;  // by senders; the shared ring only
  alignas(kSharingDistance) std::atomic<RingPosition> consumed;  // by the receiver
  alignas(kSharingDistance) RingSlot slots[kRingSlotCount];
  std::byte data[kRingDataSize];
};

constexpr bool is_within_capacity(RingPosition end, RingPosition consumed) {
  return end.slot_count - consumed.slot_count <= kRingSlotCount &&
         end.byte_count - consumed.byte_count <= kRingDataSize;
}

constexpr bool is_ring_payload(std::size_t size) { return size > kMaxSlotPayloadSize && size <= kMaxRingPayloadSize; }

// Returns the position after a packet that starts at `position`. A payload never wraps around the data area.
constexpr RingPosition advance_position(RingPosition position, std::size_t payload_size) {
  ++position.slot_count;
  if (!is_ring_payload(payload_size)) return position;
  const auto size = static_cast<std::uint32_t>(round_up(payload_size, kCacheLineSize));
  const std::uint32_t remaining_size = kRingDataSize - position.byte_count % kRingDataSize;
  position.byte_count += size <= remaining_size ? size : remaining_size + size;
  return position;
}

struct alignas(4096) Mailbox {
  alignas(kSharingDistance) std::atomic<std::uint32_t> claimed_lane_count;
  std::atomic<bool> has_space_waiters;
  alignas(kSharingDistance) std::atomic<std::uint64_t> used_blocks;  // one bit per block
  // One bit per endpoint that sleeps until this mailbox has space.
  alignas(kSharingDistance) std::atomic<std::uint64_t> space_waiters[kMaxLocalRankCount / 64 + 1];
  Ring shared_ring;
  alignas(4096) Ring lanes[kLaneCount];
  alignas(4096) std::byte blocks[kBlockCount][kMaxPayloadSize];

  // The payload of the packet in `slot`, which ends at `end` in `ring`.
  std::byte* locate_payload(Ring& ring, RingSlot& slot, RingPosition end, std::size_t size, std::uint32_t block_index) {
    if (size <= kMaxSlotPayloadSize) return slot.payload;
    if (size > kMaxRingPayloadSize) return blocks[block_index];
    return ring.data + (end.byte_count - round_up(size, kCacheLineSize)) % kRingDataSize;
  }
};

}  // namespace libra
