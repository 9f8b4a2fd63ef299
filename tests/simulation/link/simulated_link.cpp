#include "simulated_link.h"

#include <utility>

#include "network/handshake.h"

namespace libra {
namespace {

constexpr std::size_t kMaxSegmentCount = 8;
constexpr std::size_t kMaxRecordedFrameCount = 32;
constexpr int kMaxOutageMs = 8000;

}  // namespace

SimulatedLink::SimulatedLink(std::uint64_t seed, std::uint64_t epoch) : random_(seed), epoch_(epoch) {
  const std::size_t max_message_size = draw_event(20) ? kMaxMessageSize : 5000;
  for (const int index : {0, 1}) {
    nodes_[index].messages = {.stream_id = 2 * epoch + index, .max_size = max_message_size};
    nodes_[index].protocol.emplace(pool_, counters_,
                                   [this, index](ByteView bytes) { nodes_[1 - index].messages.record_message(bytes); });
  }
}

void SimulatedLink::advance_tick() {
  now_ += kTick;
  for (const int index : {0, 1}) {
    Node& node = nodes_[index];
    if (now_ < node.pause_end) continue;
    accept_connections(index);
    if (node.connection && !read_input(index)) {
      node.protocol->drop_connection();
      std::exchange(node.connection, nullptr)->pipes[index].is_closed = true;
    }
    if (node.connection) write_output(index);
    update_attempt(index);
  }
}

void SimulatedLink::send_messages() {
  Node& node = nodes_[draw_below(2)];
  for (std::uint64_t count = 1 + draw_below(8); count > 0; --count) {
    const Bytes message = node.messages.create_next_message();
    std::ranges::copy(message, node.protocol->append_message(message.size()).begin());
  }
}

void SimulatedLink::inject_fault() {
  Node& node = nodes_[draw_below(2)];
  const std::uint64_t kind = draw_below(16);
  if (kind == 0) node.pause_end = draw_time(kMaxOutageMs);
  if (kind == 1) node.cut_end = draw_time(kMaxOutageMs);
  if (kind == 2) nodes_[0].cut_end = nodes_[1].cut_end = draw_time(kMaxOutageMs);
  if (kind <= 2 || !node.connection) return;
  Pipe& pipe = node.connection->pipes[draw_below(2)];
  if (kind > 5) return damage_pipe(pipe);
  pipe.segments.resize(draw_below(pipe.segments.size() + 1));
  pipe.is_closed = true;
}

void SimulatedLink::damage_pipe(Pipe& pipe) {
  if (pipe.segments.empty()) return;
  const auto segment = pipe.segments.begin() + draw_below(pipe.segments.size());
  const std::uint64_t kind = draw_below(5);
  if (kind == 0) {
    pipe.segments.insert(segment, Bytes(*segment));
  } else if (kind == 1) {
    pipe.segments.erase(segment);
  } else if (kind == 2 && !stale_frames_.empty()) {
    pipe.segments.insert(segment, stale_frames_[draw_below(stale_frames_.size())]);
  } else {
    const std::size_t offset = draw_below(segment->size());
    (*segment)[offset] ^= std::byte{1} << draw_below(8);
  }
}

// As in Link, an attempt keeps the generation of its start, and ends when the protocol needs no connection.
void SimulatedLink::update_attempt(int index) {
  Node& node = nodes_[index];
  const bool is_backing_off = node.connection && node.connection->pipes[index].is_backing_off;
  if (!node.protocol->needs_connection(now_, is_backing_off)) return node.attempt.reset();
  if (!node.attempt || is_cut(0) || is_cut(1) || now_ < nodes_[1 - index].pause_end) {
    node.attempt = {node.attempt ? node.attempt->generation : node.protocol->get_next_generation(), draw_time(400)};
  }
  if (now_ < node.attempt->completion_time) return;
  const std::shared_ptr<Connection> connection = create_connection(index, node.attempt->generation);
  nodes_[1 - index].backlog.push_back(connection);
  adopt_connection(index, connection);
}

std::shared_ptr<SimulatedLink::Connection> SimulatedLink::create_connection(int initiator, std::uint64_t generation) {
  auto connection = std::make_shared<Connection>();
  connection->identity = {{.epoch = epoch_}, initiator, 1 - initiator, generation};
  const InitiatorHandshake handshake({}, connection->identity);
  const ResponderHandshake responder = ResponderHandshake::handle_hello({}, handshake.get_hello()).value();
  connection->keys[initiator] =
      std::get<InitiatorHandshake::Result>(handshake.handle_challenge(responder.challenge)).keys;
  connection->keys[1 - initiator] = responder.keys;
  connection->accept_time = draw_time(200);
  return connection;
}

// Connections can be accepted late and out of order.
void SimulatedLink::accept_connections(int index) {
  if (is_cut(1 - index)) return;
  for (const auto& connection : std::exchange(nodes_[index].backlog, {})) {
    now_ < connection->accept_time ? nodes_[index].backlog.push_back(connection) : adopt_connection(index, connection);
  }
}

void SimulatedLink::adopt_connection(int index, const std::shared_ptr<Connection>& connection) {
  Node& node = nodes_[index];
  node.attempt.reset();
  const bool is_adopted = node.protocol->adopt_connection(connection->identity, connection->keys[index], now_);
  const auto unused = is_adopted ? std::exchange(node.connection, connection) : connection;
  if (unused) unused->pipes[index].is_closed = true;
}

// A connection that loses packets in a cut may never recover, which is the worst case of TCP's back-off.
bool SimulatedLink::read_input(int index) {
  LinkProtocol& protocol = *nodes_[index].protocol;
  Pipe& pipe = nodes_[index].connection->pipes[1 - index];
  if (is_cut(1 - index) && (pipe.is_closed || !pipe.segments.empty()) && draw_event(50)) pipe.is_backing_off = true;
  if (is_cut(1 - index) || pipe.is_backing_off) return true;
  while (!pipe.segments.empty() && !draw_event(3)) {
    Bytes& segment = pipe.segments.front();
    const MutableByteView buffer = protocol.get_input_buffer();
    const std::size_t size = std::min(buffer.size(), draw_event(4) ? 1 + draw_below(segment.size()) : segment.size());
    std::copy_n(segment.begin(), size, buffer.begin());
    segment.erase(segment.begin(), segment.begin() + size);
    if (segment.empty()) pipe.segments.pop_front();
    if (!protocol.handle_input(size, now_)) return false;
  }
  return !pipe.is_closed || !pipe.segments.empty();
}

void SimulatedLink::write_output(int index) {
  LinkProtocol& protocol = *nodes_[index].protocol;
  Pipe& pipe = nodes_[index].connection->pipes[index];
  std::array<ByteView, 4> storage;
  Bytes segment;
  const bool is_writable = !pipe.is_closed && pipe.segments.size() < kMaxSegmentCount;
  for (const ByteView view : protocol.prepare_output(storage, now_)) {
    if (is_writable) codec::write_bytes(segment, view);
  }
  if (segment.empty()) return;
  if (recorded_frames_.size() < kMaxRecordedFrameCount) recorded_frames_.push_back(segment);
  if (draw_event(4)) segment.resize(1 + draw_below(segment.size()));
  protocol.consume_output(segment.size());
  pipe.segments.push_back(std::move(segment));
}

bool SimulatedLink::is_disturbed() const {
  return std::ranges::any_of(nodes_, [&](const Node& node) { return now_ < std::max(node.cut_end, node.pause_end); });
}

bool SimulatedLink::has_wrong_message() const {
  return std::ranges::any_of(nodes_, [](const Node& node) {
    const NumberedMessages& messages = node.messages;
    return messages.mismatch_count > 0 || messages.received_count > messages.sent_count ||
           (node.protocol->is_acknowledged() && !messages.is_complete());
  });
}

bool SimulatedLink::is_complete() const {
  return std::ranges::all_of(nodes_, [](const Node& node) { return node.protocol->is_acknowledged(); });
}

}  // namespace libra
