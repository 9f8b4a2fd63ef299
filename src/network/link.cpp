#include "network/link.h"

#include "network/round_trip.h"

namespace libra {
namespace {

// Bounds the time that one link keeps the loop from the others.
constexpr int kMaxReadCountPerEvent = 8;
constexpr Duration kMinReportedBlockage = std::chrono::seconds(2);

std::size_t count_bytes(std::span<const ByteView> views) {
  std::size_t byte_count = 0;
  for (const ByteView view : views) byte_count += view.size();
  return byte_count;
}

}  // namespace

Link::Link(LinkContext& context, int peer_index, FileDescriptor reserved_descriptor)
    : context_(context),
      peer_index_(peer_index),
      protocol_(
          context.pool, context.counters, [this](ByteView message) { context_.message_handler(peer_index_, message); },
          context.read_window_size),
      reserved_descriptor_(std::move(reserved_descriptor)),
      timer_(context.loop, [this] { handle_timer(); }) {}

MutableByteView Link::append_message(std::size_t byte_count) {
  const MutableByteView message = protocol_.append_message(byte_count);
  update_queued_byte_count();
  return message;
}

void Link::adopt_connection(Connection connection) {
  const TimePoint now = Clock::now();
  connector_.reset();
  if (blockage_meter_) measure_blockage(now);  // The old connection may have delivered since the last sample.
  if (protocol_.adopt_connection(connection.identity, connection.keys, now)) {
    if (blockage_meter_) blockage_meter_->record_connection(protocol_.get_acknowledged_offset());
    if (bypass_) bypass_->handle_stall();
    close_connection();
    reserved_descriptor_.reset();
    socket_ = std::move(connection.socket);
    context_.counters.slow_connection_count += has_long_round_trip(socket_) ? 1 : 0;
    watch_.emplace(context_.loop, socket_.get(), EPOLLIN, [this](std::uint32_t events) { handle_events(events); });
    if (context_.create_bypass) bypass_ = context_.create_bypass(*this, peer_index_, connection.keys);
  }
  advance(now);
}

void Link::handle_events(std::uint32_t events) {
  const TimePoint now = Clock::now();
  if ((events & EPOLLOUT) != 0) is_write_blocked_ = false;
  (events & ~EPOLLOUT) == 0 || (read_input(now) && read_bypass(now)) ? advance(now) : reset_connection();
}

void Link::handle_bypass_event() {
  const TimePoint now = Clock::now();
  read_bypass(now) ? advance(now) : reset_connection();
}

void Link::reset_connection() {
  protocol_.drop_connection();
  close_connection();
  advance(Clock::now());
}

void Link::handle_timer() {
  const TimePoint now = Clock::now();
  is_tcp_stalled_ = socket_ && tcp_stall_detector_.detect_stall(socket_, now);
  if (blockage_meter_ && now >= blockage_meter_->get_next_sample_time()) measure_blockage(now);
  advance(now);
}

bool Link::read_input(TimePoint now) {
  for (int index = 0; index < kMaxReadCountPerEvent; ++index) {
    const MutableByteView buffer = protocol_.get_input_buffer();
    const auto byte_count = read_socket(socket_, buffer);
    read_byte_count_ += byte_count.value_or(0);
    if (!byte_count || !protocol_.handle_input(*byte_count, now)) return false;
    if (*byte_count < buffer.size()) break;
  }
  return true;
}

bool Link::read_bypass(TimePoint now) {
  while (bypass_ && bypass_->has_input(read_byte_count_)) {
    if (!protocol_.handle_input(bypass_->read_input(protocol_.get_input_buffer()), now)) return false;
  }
  return true;
}

// A failed write leaves the connection to the read path, which sees the same error: a message handler may be
// running, with a view into this connection's buffer.
void Link::write_output(TimePoint now) {
  std::array<ByteView, kMaxWriteViewCount> storage;
  while (!is_write_blocked_) {
    const std::span<ByteView> views = protocol_.prepare_output(storage, now);
    if (views.empty()) break;
    if (const auto byte_count = bypass_ ? bypass_->write_output(views, written_byte_count_) : std::nullopt) {
      protocol_.consume_output(*byte_count);
      if (*byte_count < count_bytes(views)) break;
      continue;
    }
    const std::size_t byte_count = write_socket(socket_, views).value_or(0);
    written_byte_count_ += byte_count;
    ++context_.counters.write_call_count;
    protocol_.consume_output(byte_count);
    is_write_blocked_ = byte_count < count_bytes(views);
  }
  watch_->set_events(is_write_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void Link::close_connection() {
  watch_.reset();
  bypass_.reset();
  read_byte_count_ = written_byte_count_ = 0;
  if (socket_) reserved_descriptor_ = abort_and_replace_socket(std::move(socket_), context_.loop.get_descriptor());
  is_write_blocked_ = is_tcp_stalled_ = false;
  tcp_stall_detector_ = {};
}

void Link::update_connector(TimePoint now) {
  if (!protocol_.needs_connection(now, is_tcp_stalled_)) return connector_.reset();
  if (!connector_) connector_ = context_.create_connector(peer_index_, protocol_.get_next_generation());
  if (!blockage_meter_) blockage_meter_.emplace(now);
}

void Link::measure_blockage(TimePoint now) {
  if (protocol_.is_acknowledged()) return blockage_meter_.reset();
  const OutputState output = socket_ ? read_output_state(socket_) : OutputState();
  const std::uint64_t written_offset = protocol_.get_written_offset();
  const std::uint64_t delivered_offset =
      written_offset - std::min<std::uint64_t>(written_offset, output.unacknowledged_byte_count);
  blockage_meter_->record_sample(
      now, {std::max(delivered_offset, protocol_.get_acknowledged_offset()), output.has_segments_in_flight,
            connector_ != nullptr, protocol_.get_resend_count()});
  const Duration blocked_time = blockage_meter_->get_blocked_time();
  if (blocked_time >= kMinReportedBlockage && context_.on_blocked) context_.on_blocked(peer_index_, blocked_time);
}

void Link::update_queued_byte_count() {
  context_.queued_byte_count -= std::exchange(queued_byte_count_, protocol_.get_queued_byte_count());
  context_.queued_byte_count += queued_byte_count_;
}

void Link::advance(TimePoint now) {
  if (socket_) write_output(now);
  update_queued_byte_count();
  update_connector(now);
  if (blockage_meter_) timer_.start_no_later_than(blockage_meter_->get_next_sample_time());
  if (const auto deadline = protocol_.get_acknowledgement_deadline()) timer_.start_no_later_than(*deadline);
  if (const auto deadline = protocol_.get_stall_check_time(now)) timer_.start_no_later_than(*deadline);
}

}  // namespace libra
