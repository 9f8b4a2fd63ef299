#include "transport/port.h"

#include <sys/mman.h>

#include <bit>
#include <optional>

#include "transport/futex.h"

namespace libra {
namespace {

constexpr std::uint32_t kPacketCountBeforeLane = 8;
constexpr std::size_t kMaxMappedMailboxCount = 256;

// Takes the lowest free block, which keeps the working set small.
int allocate_block(Mailbox& mailbox) {
  std::uint64_t used_blocks = 0;
  while (used_blocks != ~std::uint64_t{0}) {
    const int index = std::countr_one(used_blocks);
    if (mailbox.used_blocks.compare_exchange_weak(used_blocks, used_blocks | std::uint64_t{1} << index,
                                                  std::memory_order_acquire, std::memory_order_relaxed)) {
      return index;
    }
  }
  return kNoBlock;
}

std::optional<RingPosition> reserve_in_shared_ring(Ring& ring, std::size_t payload_size) {
  for (;;) {
    // Reading `consumed` first keeps it at or behind `start`.
    const RingPosition consumed = ring.consumed.load(std::memory_order_acquire);
    RingPosition start = ring.reserved.load(std::memory_order_relaxed);
    const RingPosition end = advance_position(start, payload_size);
    if (!is_within_capacity(end, consumed)) return std::nullopt;
    if (ring.reserved.compare_exchange_weak(start, end, std::memory_order_relaxed)) return end;
  }
}

}  // namespace

Port::Port(const NodeSegment& segment, int endpoint)
    : segment_(segment),
      endpoint_(endpoint),
      mailbox_(segment.get_mailbox(endpoint)),
      doorbell_(segment.get_doorbell(endpoint)),
      has_reliable_wakeups_(segment.get_host_policy().protocol.is_oversubscribed),
      readers_{{&mailbox_.shared_ring, {}}},
      writers_(segment.get_local_rank_count() + 1) {}

Port::Reservation Port::reserve(int endpoint, PacketKind kind, std::size_t payload_size) {
  Writer* writer = writers_[endpoint].get();
  if (writer == nullptr || writer->lane == nullptr) {
    writer = &prepare_writer(endpoint);
    // Replies alone claim no lane, whose pages would add to the resident set of an incast's receiver for each sender.
    writer->shared_packet_count += payload_size > 0 || kind == PacketKind::kEager ? 1 : 0;
  }
  if (payload_size <= kMaxRingPayloadSize) return reserve_slot(*writer, payload_size, kNoBlock);
  const int block_index = allocate_block(*writer->mailbox);
  if (block_index == kNoBlock) return {};
  const Reservation reservation = reserve_slot(*writer, payload_size, block_index);
  if (reservation.slot == nullptr) release_block(*writer->mailbox, block_index);
  return reservation;
}

Port::Reservation Port::reserve_slot(Writer& writer, std::size_t payload_size, int block_index) {
  if (writer.lane != nullptr) return reserve_in_lane(writer, payload_size, block_index);
  Ring& ring = writer.mailbox->shared_ring;
  const std::optional<RingPosition> end = reserve_in_shared_ring(ring, payload_size);
  if (!end) return {};
  return create_reservation(writer, ring, *end, payload_size, block_index);
}

Port::Writer& Port::prepare_writer(int endpoint) {
  auto& writer = writers_[endpoint];
  if (!writer) writer = std::make_unique<Writer>(Writer{&segment_.get_mailbox(endpoint)});
  if (!writer->is_mapped) limit_mapped_mailboxes(endpoint);
  if (writer->shared_packet_count >= kPacketCountBeforeLane &&
      writer->mailbox->claimed_lane_count.load(std::memory_order_relaxed) < kLaneCount) {
    switch_to_lane(endpoint, *writer);
  }
  return *writer;
}

// The receiver polls the lane only after it has read this announcement, and so after all earlier packets.
void Port::switch_to_lane(int endpoint, Writer& writer) {
  const Reservation reservation = reserve_slot(writer, 0, kNoBlock);
  if (reservation.slot == nullptr) return;
  const std::uint32_t lane_index = writer.mailbox->claimed_lane_count.fetch_add(1, std::memory_order_relaxed);
  if (lane_index < kLaneCount) writer.lane = &writer.mailbox->lanes[lane_index];
  publish(endpoint, reservation,
          [&](PacketHeader& header) { header = {.kind = PacketKind::kLaneSwitch, .amount = lane_index}; });
}

// Every mailbox that a rank writes to adds pages to its resident set. With thousands of ranks on a node that would
// exceed the bound for an incast, so the least recently added mailbox is unmapped until its next use.
void Port::limit_mapped_mailboxes(int endpoint) {
  writers_[endpoint]->is_mapped = true;
  mapped_endpoints_.push_back(endpoint);
  if (mapped_endpoints_.size() <= kMaxMappedMailboxCount) return;
  Writer& oldest = *writers_[mapped_endpoints_.front()];
  mapped_endpoints_.pop_front();
  oldest.is_mapped = false;
  if (oldest.lane == nullptr) ::madvise(oldest.mailbox, sizeof(Mailbox), MADV_DONTNEED);
}

bool Port::has_unread_packets(int endpoint) const {
  const Writer* writer = writers_[endpoint].get();
  return writer != nullptr && writer->lane != nullptr &&
         writer->lane->consumed.load(std::memory_order_relaxed).slot_count != writer->reserved.slot_count;
}

void Port::request_space_notification(int endpoint) {
  Mailbox& destination = segment_.get_mailbox(endpoint);
  destination.space_waiters[endpoint_ / 64].fetch_or(std::uint64_t{1} << endpoint_ % 64);
  destination.has_space_waiters.store(true);
}

// The agent forwards fragments as they come.
void Port::wake_for_packet(int endpoint, PacketKind kind, bool is_last_range) const {
  const bool is_eager = kind == PacketKind::kEager || kind == PacketKind::kEagerData;
  if (is_eager && has_reliable_wakeups_ && endpoint != segment_.get_agent_endpoint()) {
    if (!is_last_range || --segment_.get_doorbell(endpoint).missing_message_count > 0) return;
  }
  segment_.wake_endpoint(endpoint);
}

void Port::collect_space_waiters() {
  is_space_waiter_.resize(writers_.size());
  mailbox_.has_space_waiters.store(false);
  for (int word_index = 0; word_index <= segment_.get_agent_endpoint() / 64; ++word_index) {
    for (std::uint64_t bits = mailbox_.space_waiters[word_index].exchange(0); bits != 0; bits &= bits - 1) {
      const int endpoint = word_index * 64 + std::countr_zero(bits);
      space_waiter_count_ += is_space_waiter_[endpoint] ? 0 : 1;
      is_space_waiter_[endpoint] = true;
    }
  }
}

// Only waiters that sleep count as woken.
void Port::wake_space_waiters(int max_wake_count) {
  while (space_waiter_count_ > 0 && max_wake_count > 0) {
    const int endpoint = static_cast<int>(next_space_waiter_++ % is_space_waiter_.size());
    if (!is_space_waiter_[endpoint]) continue;
    is_space_waiter_[endpoint] = false;
    --space_waiter_count_;
    max_wake_count -= segment_.get_doorbell(endpoint).is_sleeping.load() != 0 ? 1 : 0;
    segment_.wake_endpoint(endpoint);
  }
}

PortState Port::save_state() const {
  PortState state;
  for (std::size_t index = 1; index < reader_count_; ++index)
    state.read_lane_indices.push_back(static_cast<std::uint32_t>(readers_[index].ring - mailbox_.lanes));
  for (int endpoint = 0; endpoint < std::ssize(writers_); ++endpoint) {
    const Writer* writer = writers_[endpoint].get();
    if (writer == nullptr || writer->lane == nullptr) continue;
    state.written_lanes[endpoint] = {static_cast<std::uint32_t>(writer->lane - writer->mailbox->lanes),
                                     writer->reserved.slot_count, writer->reserved.byte_count};
  }
  return state;
}

// Any endpoint may have been among the waiters for space, which are woken only to check again.
void Port::restore_state(const PortState& state) {
  for (const std::uint32_t lane_index : state.read_lane_indices)
    readers_[reader_count_++].ring = &mailbox_.lanes[lane_index];
  for (Reader& reader : std::span(readers_, reader_count_)) reader.position = reader.ring->consumed.load();
  for (const auto& [endpoint, lane] : state.written_lanes) {
    Writer& writer = prepare_writer(endpoint);
    writer.lane = &writer.mailbox->lanes[lane.index];
    writer.reserved = {lane.slot_count, lane.byte_count};
    writer.consumed = writer.lane->consumed.load();
  }
  is_space_waiter_.assign(writers_.size(), true);
  space_waiter_count_ = static_cast<int>(writers_.size());
}

void Port::sleep(Duration timeout) { wait_on_futex(doorbell_.is_sleeping, 1, timeout); }

}  // namespace libra
