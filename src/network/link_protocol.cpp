#include "network/link_protocol.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(200);
constexpr std::size_t kMaxUnreportedByteCount = kMiB;
// Frames are sealed shortly before they are written, so that their acknowledgements are recent.
constexpr std::size_t kMaxSealedByteCount = 2 * kMiB;

}  // namespace

MutableByteView LinkProtocol::append_message(std::size_t byte_count) {
  LIBRA_ASSERT(byte_count <= kMaxMessageSize);
  return initialize_frame(queue_.append(get_frame_size(byte_count)), byte_count);
}

bool LinkProtocol::adopt_connection(const ConnectionIdentity& identity, const SessionKeys& keys, TimePoint now) {
  const std::pair priority(identity.generation, -std::int64_t{identity.source_node});
  if (session_ && priority <= session_->priority) return false;
  generation_ = std::max(generation_, identity.generation);
  stall_detector_.record_connection(session_ && !session_->is_resumed);
  session_.emplace(Session{FrameReader(pool_, keys.receive, read_window_size_), keys.send, priority, now});
  seal_acknowledgement();
  ++counters_.connection_count;
  return true;
}

bool LinkProtocol::needs_connection(TimePoint now, bool is_tcp_stalled) const {
  return session_ ? stall_detector_.is_stalled(now, is_tcp_stalled) : !is_acknowledged();
}

bool LinkProtocol::handle_input(std::size_t byte_count, TimePoint now) {
  FrameReader& reader = session_->reader;
  reader.add_input(byte_count);
  if (byte_count > 0) stall_detector_.record_input(now);
  while (const auto frame = reader.read_frame()) {
    if (!handle_frame(*frame, now)) return false;
  }
  if (reader.is_corrupted()) ++counters_.corrupted_frame_count;
  if (byte_count > 0 && reader.has_partial_frame()) schedule_acknowledgement(now);
  return !reader.is_corrupted();
}

bool LinkProtocol::handle_frame(const Frame& frame, TimePoint now) {
  if (!handle_acknowledgement(frame.header.acknowledgement, now)) return false;
  if (!std::exchange(session_->is_resumed, true)) {
    session_->sealed = acknowledged_;
    session_->written_offset = acknowledged_.offset;
    if (!is_acknowledged()) ++resend_count_;
  }
  if (frame.header.sequence_number == 0) return true;
  if (frame.header.sequence_number != received_message_count_ + 1) return false;
  ++received_message_count_;
  session_->unreported_byte_count += get_frame_size(frame.payload.size());
  schedule_acknowledgement(now);
  handler_(frame.payload);
  return true;
}

bool LinkProtocol::handle_acknowledgement(std::uint64_t message_count, TimePoint now) {
  if (message_count <= acknowledged_.message_count) return message_count == acknowledged_.message_count;
  const std::uint64_t written_offset = session_->is_resumed ? session_->written_offset : max_written_offset_;
  Position position = acknowledged_;
  for (; position.message_count < message_count && position.offset < written_offset; ++position.message_count) {
    position.offset += get_frame_size(read_frame_header(queue_.get_contiguous_bytes(position.offset)).payload_size);
  }
  if (position.message_count < message_count || position.offset > written_offset) return false;
  acknowledged_ = position;
  resend_count_ = 0;
  queue_.release_before(position.offset);
  stall_detector_.record_acknowledgement(now, is_acknowledged());
  return true;
}

void LinkProtocol::schedule_acknowledgement(TimePoint now) {
  auto& deadline = session_->acknowledgement_deadline;
  if (session_->unreported_byte_count >= kMaxUnreportedByteCount) deadline = now;
  if (!deadline) deadline = now + kAcknowledgementDelay;
}

std::span<ByteView> LinkProtocol::prepare_output(std::span<ByteView> views, TimePoint now) {
  Session& session = *session_;
  if (!is_acknowledged()) stall_detector_.start_waiting(now);
  if (session.is_resumed) seal_messages();
  if (const auto deadline = get_acknowledgement_deadline(); deadline && *deadline <= now) seal_acknowledgement();

  std::size_t view_count = 0;
  if (session.unwritten_acknowledgement_size > 0) {
    views[view_count++] = std::span(session.acknowledgement_frame).last(session.unwritten_acknowledgement_size);
  }
  for (std::uint64_t offset = session.written_offset; offset < session.sealed.offset && view_count < views.size();) {
    const ByteView bytes = queue_.resolve_bytes(offset);
    views[view_count] = bytes.first(std::min<std::size_t>(bytes.size(), session.sealed.offset - offset));
    offset += views[view_count++].size();
  }
  return views.first(view_count);
}

void LinkProtocol::consume_output(std::size_t byte_count) {
  const std::size_t acknowledgement_size = std::min(byte_count, session_->unwritten_acknowledgement_size);
  session_->unwritten_acknowledgement_size -= acknowledgement_size;
  session_->written_offset += byte_count - acknowledgement_size;
  max_written_offset_ = std::max(max_written_offset_, session_->written_offset);
}

void LinkProtocol::seal_messages() {
  Position& sealed = session_->sealed;
  const std::uint64_t end_offset = std::min(queue_.get_end_offset(), session_->written_offset + kMaxSealedByteCount);
  for (MutableByteView bytes; sealed.offset < end_offset;) {
    if (bytes.empty()) bytes = queue_.get_contiguous_bytes(sealed.offset);
    const std::size_t frame_size = get_frame_size(read_frame_header(bytes).payload_size);
    sealed.offset += frame_size;
    seal_next_frame(bytes, ++sealed.message_count, queue_.find_reference(sealed.offset));
    bytes = bytes.subspan(frame_size);
  }
}

void LinkProtocol::seal_acknowledgement() {
  initialize_frame(session_->acknowledgement_frame, 0);
  session_->unwritten_acknowledgement_size = seal_next_frame(session_->acknowledgement_frame, 0);
  ++counters_.acknowledgement_frame_count;
}

std::size_t LinkProtocol::seal_next_frame(MutableByteView bytes, std::uint64_t sequence_number, ByteView tail) {
  session_->acknowledgement_deadline.reset();
  session_->unreported_byte_count = 0;
  return seal_frame(bytes, session_->send_key, sequence_number, received_message_count_, tail);
}

// An acknowledgement frame can only follow the frames that are already sealed.
std::optional<TimePoint> LinkProtocol::get_acknowledgement_deadline() const {
  if (!session_ || session_->unwritten_acknowledgement_size > 0) return std::nullopt;
  return session_->written_offset == session_->sealed.offset ? session_->acknowledgement_deadline : std::nullopt;
}

std::optional<TimePoint> LinkProtocol::get_stall_check_time(TimePoint now) const {
  return session_ ? stall_detector_.get_check_time(now) : std::nullopt;
}

std::size_t LinkProtocol::get_queued_byte_count() const {
  return queue_.get_end_offset() - (session_ && session_->is_resumed ? session_->written_offset : acknowledged_.offset);
}

LinkState LinkProtocol::save_state() const {
  LinkState state{acknowledged_.message_count, received_message_count_, generation_};
  for (std::uint64_t offset = acknowledged_.offset; offset < queue_.get_end_offset();) {
    const ByteView frame = queue_.get_contiguous_bytes(offset);
    const ByteView message = frame.subspan(sizeof(FrameHeader), read_frame_header(frame).payload_size);
    state.unacknowledged_messages.emplace_back(message.begin(), message.end());
    offset += get_frame_size(message.size());
  }
  return state;
}

// The peer may have received any of the messages, so all count as written.
void LinkProtocol::restore_state(const LinkState& state) {
  acknowledged_.message_count = state.acknowledged_message_count;
  received_message_count_ = state.received_message_count;
  generation_ = state.generation;
  for (const Bytes& message : state.unacknowledged_messages)
    std::copy(message.begin(), message.end(), append_message(message.size()).begin());
  max_written_offset_ = queue_.get_end_offset();
}

}  // namespace libra
