#include "collective/stream_call.h"

#include "collective/call_digest.h"

namespace libra {

bool StreamCall::advance() {
  if (!stream_.is_current(ticket_)) return has_finished_;
  try {
    if (collective_.is_second_root()) throw collective_.create_second_root_error();
    if (!collective_.is_empty() && !collective_.advance_in_stream(*this)) return false;
  } catch (...) {
    record_failed_call(collective_.get_signature().kind);
    finish();
    throw;
  }
  finish();
  return true;
}

bool StreamCall::try_relay(const TypedBuffer& buffer, ByteRange range, std::int64_t max_byte_count,
                           std::int64_t end_round) {
  LIBRA_ASSERT(range.size <= max_byte_count && get_round() < end_round);
  if (end_round != relay_end_round_) {
    if (end_round > std::int64_t{kRoundMask}) throw_round_overflow();
    const std::uint64_t last_position = (position_ & ~kRoundMask) + end_round - 1;
    const std::byte* relay_buffer = stream_.try_reserve_relay_buffer(last_position, max_byte_count);
    if (relay_buffer == nullptr) return false;
    relay_offset_ = relay_buffer - stream_.get_rings();
    relay_end_round_ = end_round;
  }
  return try_publish(sizeof(relay_offset_), range.size, [&](std::byte* payload) {
    buffer.pack(range.offset, MutableByteView(stream_.get_rings() + relay_offset_, range.size));
    std::memcpy(payload, &relay_offset_, sizeof(relay_offset_));
  });
}

const std::byte* StreamCall::take_relayed_payload(int rank) {
  std::memcpy(&relay_offset_, get_payload(rank), sizeof(relay_offset_));
  return stream_.get_rings() + relay_offset_;
}

void StreamCall::throw_different_call(int rank) const {
  throw collective_.create_different_call_error(collective_.get_communicator().get_group().get_world_rank(rank));
}

void StreamCall::throw_round_overflow() const {
  throw_error(ErrorClass::kCount, "{} needs more than {} segments", collective_.get_signature().describe(), kRoundMask);
}

std::int64_t select_pipeline_segment_size(const NodeStream& stream, std::int64_t byte_count) {
  constexpr std::int64_t kMinSegmentSize = 8 * kKiB;
  constexpr std::int64_t kMaxSegmentSize = 64 * kKiB;
  constexpr std::int64_t kMinSegmentCount = 4;
  // Each round may cost a context switch.
  if (stream.is_oversubscribed()) return stream.get_max_payload_size();
  const std::int64_t segment_size = byte_count / kMinSegmentCount / kMinSegmentSize * kMinSegmentSize;
  return std::min(std::clamp(segment_size, kMinSegmentSize, kMaxSegmentSize), stream.get_max_payload_size());
}

}  // namespace libra
