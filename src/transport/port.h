#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"
#include "transport/mailbox.h"
#include "transport/node_segment.h"

namespace libra {

// A packet in this endpoint's mailbox. It is valid until the handler returns.
struct Packet {
  const PacketHeader& header;
  ByteView payload;
  // The block that holds the payload, or kNoBlock. A handler that keeps the block replaces the index with kNoBlock
  // and calls Port::release_block later.
  int block_index;
};

inline constexpr int kNoBlock = -1;

// The part of a Port that is not in the segment. The position in a ring that it reads is there between two polls.
struct PortState {
  struct Lane {
    std::uint32_t index = 0;
    std::uint32_t slot_count = 0;
    std::uint32_t byte_count = 0;

    LIBRA_FIELDS(index, slot_count, byte_count)
  };

  std::vector<std::uint32_t> read_lane_indices;
  std::map<int, Lane> written_lanes;  // by endpoint

  LIBRA_FIELDS(read_lane_indices, written_lanes)
};

// One endpoint's access to the mailboxes of its node. Nothing here blocks, except sleep.
class Port {
 public:
  Port(const NodeSegment& segment, int endpoint);

  // Writes a packet whose payload `fill(MutableByteView)` produces. Returns false if the destination has no space.
  template <typename Fill>
  bool try_send(int endpoint, const PacketHeader& header, std::size_t payload_size, const Fill& fill) {
    return try_emplace(
        endpoint, header.kind, [&](PacketHeader& output) { output = header; }, payload_size, fill);
  }

  // The same with a header that `write_header(PacketHeader&)` builds in the slot. Copying a header that was just built
  // defeats store forwarding, and then waits for the cache misses of all earlier packets.
  template <typename WriteHeader, typename Fill>
  bool try_emplace(int endpoint, PacketKind kind, const WriteHeader& write_header, std::size_t payload_size,
                   const Fill& fill) {
    Writer* writer = writers_[endpoint].get();
    const bool is_lane_payload = writer != nullptr && writer->lane != nullptr && payload_size <= kMaxRingPayloadSize;
    const Reservation reservation =
        is_lane_payload ? reserve_in_lane(*writer, payload_size, kNoBlock) : reserve(endpoint, kind, payload_size);
    if (reservation.slot == nullptr) {
      segment_.wake_endpoint(endpoint);
      return false;
    }
    if (payload_size > 0) fill(MutableByteView(reservation.payload, payload_size));
    publish(endpoint, reservation, write_header);
    return true;
  }

  // Calls `handler(Packet&)` for queued packets, in order for each sender. Returns whether there were any.
  // The handler may send, but not poll.
  template <typename Handler>
  bool poll(Handler&& handler) {
    bool has_progress = false;
    for (std::size_t index = 0; index < reader_count_; ++index) {
      if (!readers_[index].has_packet()) continue;
      consume_packets(readers_[index], handler);
      has_progress = true;
    }
    if (has_progress && mailbox_.has_space_waiters.load(std::memory_order_relaxed)) collect_space_waiters();
    if (space_waiter_count_ > 0) wake_space_waiters(kMaxWakeCountPerPoll);
    return has_progress;
  }

  void release_block(int block_index) { release_block(mailbox_, block_index); }
  // Whether the endpoint has not yet read all packets of this one. It is false on the shared ring.
  bool has_unread_packets(int endpoint) const;
  std::uint64_t get_sent_packet_count() const { return sent_packet_count_; }

  // To sleep: call request_space_notification for each full destination, then announce_sleep, then poll and retry the
  // sends once more, then sleep (a rank) or wait for the doorbell descriptor (the agent), then cancel_sleep.
  // Unless has_reliable_wakeups, senders publish without a fence, so a wake-up can be lost in a window of nanoseconds
  // and the first sleep must be short. That always holds for notifications of space.
  void request_space_notification(int endpoint);
  // Fewer than `message_count` eager messages do not end the sleep.
  void announce_sleep(int message_count = 1) {
    if (space_waiter_count_ > 0) wake_space_waiters(space_waiter_count_);
    doorbell_.missing_message_count.store(message_count, std::memory_order_relaxed);
    doorbell_.is_sleeping.store(1, std::memory_order_seq_cst);
    // Packets behind an unpublished slot of the shared ring can be neither polled nor counted.
    if (message_count > 1 && mailbox_.shared_ring.reserved.load().slot_count != readers_[0].position.slot_count) {
      doorbell_.missing_message_count.store(1);
    }
  }
  void sleep(Duration timeout);
  void cancel_sleep() { doorbell_.is_sleeping.store(0, std::memory_order_relaxed); }
  void set_yielding(bool is_yielding) { doorbell_.is_yielding.store(is_yielding, std::memory_order_relaxed); }
  bool has_reliable_wakeups() const { return has_reliable_wakeups_; }

  // Not for use in a handler.
  PortState save_state() const;
  // Call it before any other function, on a segment with the contents that it had at the save.
  void restore_state(const PortState& state);

 private:
  static constexpr int kMaxBatchSize = kRingSlotCount / 4;
  static constexpr std::uint32_t kMinBurstLength = 3;
  // One sender can refill a ring, so waking all waiters of an incast wastes a system call on each of the others.
  static constexpr int kMaxWakeCountPerPoll = 2;

  struct Reader {
    Ring* ring;
    RingPosition position;

    RingSlot& get_slot() const { return ring->slots[position.slot_count % kRingSlotCount]; }
    bool has_packet() const { return get_slot().sequence.load(std::memory_order_acquire) == position.slot_count + 1; }
  };

  struct Writer {
    Mailbox* mailbox;
    Ring* lane;                         // null while on the shared ring
    RingPosition reserved;              // in the lane
    RingPosition consumed;              // the last value read from the lane
    std::uint32_t shared_packet_count;  // of messages
    bool is_mapped;
  };

  struct Reservation {
    RingSlot* slot;
    std::byte* payload;
    std::uint32_t sequence;
    std::uint32_t payload_size;
    int block_index;
  };

  static Reservation create_reservation(Writer& writer, Ring& ring, RingPosition end, std::size_t payload_size,
                                        int block_index) {
    RingSlot& slot = ring.slots[(end.slot_count - 1) % kRingSlotCount];
    return {&slot, writer.mailbox->locate_payload(ring, slot, end, payload_size, block_index), end.slot_count,
            static_cast<std::uint32_t>(payload_size), block_index};
  }

  Reservation reserve_in_lane(Writer& writer, std::size_t payload_size, int block_index) {
    Ring& lane = *writer.lane;
    const RingPosition end = advance_position(writer.reserved, payload_size);
    if (!is_within_capacity(end, writer.consumed)) {
      writer.consumed = lane.consumed.load(std::memory_order_acquire);
      if (!is_within_capacity(end, writer.consumed)) return {};
    }
    writer.reserved = end;
    // The receiver polls the next slot, but the one after it can become the sender's ahead of time. That only pays in a
    // burst, because the receiver has to fetch the slot again to see that it is empty.
    burst_length_ = std::exchange(burst_lane_, &lane) == &lane ? burst_length_ + 1 : 1;
    if (burst_length_ >= kMinBurstLength) prefetch_for_write(&lane.slots[(end.slot_count + 1) % kRingSlotCount]);
    return create_reservation(writer, lane, end, payload_size, block_index);
  }

  template <typename Handler>
  void consume_packets(Reader& reader, Handler& handler) {
    for (int count = 0; count < kMaxBatchSize && reader.has_packet(); ++count) {
      RingSlot& slot = reader.get_slot();
      reader.position = advance_position(reader.position, slot.payload_size);
      if (slot.header.kind == PacketKind::kLaneSwitch) {
        // The index is out of range if other senders claimed the last lanes first.
        if (slot.header.amount < kLaneCount) readers_[reader_count_++] = {&mailbox_.lanes[slot.header.amount], {}};
        continue;
      }
      Packet packet{slot.header,
                    {mailbox_.locate_payload(*reader.ring, slot, reader.position, slot.payload_size, slot.block_index),
                     slot.payload_size},
                    slot.payload_size > kMaxRingPayloadSize ? static_cast<int>(slot.block_index) : kNoBlock};
      handler(packet);
      if (packet.block_index != kNoBlock) release_block(packet.block_index);
    }
    burst_lane_ = nullptr;
    reader.ring->consumed.store(reader.position, std::memory_order_release);
  }

  // The receiver polls the slot, so all stores to it come together, after the payload.
  template <typename WriteHeader>
  void publish(int endpoint, const Reservation& reservation, const WriteHeader& write_header) {
    if (reservation.block_index != kNoBlock) reservation.slot->block_index = reservation.block_index;
    reservation.slot->payload_size = reservation.payload_size;
    write_header(reservation.slot->header);
    const PacketKind kind = reservation.slot->header.kind;
    const bool is_last_range = reservation.slot->header.is_last_range;
    if (has_reliable_wakeups_) {
      reservation.slot->sequence.store(reservation.sequence, std::memory_order_seq_cst);
    } else {
      reservation.slot->sequence.store(reservation.sequence, std::memory_order_release);
    }
    ++sent_packet_count_;
    if (segment_.get_doorbell(endpoint).is_sleeping.load() != 0) wake_for_packet(endpoint, kind, is_last_range);
  }

  static void release_block(Mailbox& mailbox, int block_index) {
    mailbox.used_blocks.fetch_and(~(std::uint64_t{1} << block_index), std::memory_order_release);
  }

  Reservation reserve(int endpoint, PacketKind kind, std::size_t payload_size);
  Reservation reserve_slot(Writer& writer, std::size_t payload_size, int block_index);
  Writer& prepare_writer(int endpoint);
  void switch_to_lane(int endpoint, Writer& writer);
  void limit_mapped_mailboxes(int endpoint);
  void wake_for_packet(int endpoint, PacketKind kind, bool is_last_range) const;
  void collect_space_waiters();
  void wake_space_waiters(int max_wake_count);

  const NodeSegment& segment_;
  const int endpoint_;
  Mailbox& mailbox_;
  Doorbell& doorbell_;
  const bool has_reliable_wakeups_;
  int space_waiter_count_ = 0;
  std::size_t reader_count_ = 1;
  Reader readers_[1 + kLaneCount];
  std::vector<std::unique_ptr<Writer>> writers_;
  std::deque<int> mapped_endpoints_;
  // The endpoints that asked for space before it was last freed, and that are still to be woken, in cyclic order.
  std::vector<bool> is_space_waiter_;
  std::size_t next_space_waiter_ = 0;
  std::uint64_t sent_packet_count_ = 0;
  // The latest packets that went to one lane with no arrival between them.
  const Ring* burst_lane_ = nullptr;
  std::uint32_t burst_length_ = 0;
};

}  // namespace libra
