#include "network/mesh_sender.h"

#include <algorithm>

namespace libra {
namespace {

constexpr std::size_t kMaxQueuedByteCount = 8 * kMiB;
constexpr Duration kQueueTimeout = std::chrono::seconds(5);
constexpr Duration kIdleTimeout = std::chrono::seconds(60);

}  // namespace

void MeshSender::send(ByteView message) {
  last_send_time_ = Clock::now();
  if (!socket_) discard_old_frames();
  const std::size_t frame_size = get_frame_size(message.size());
  if (queued_byte_count_ + frame_size <= kMaxQueuedByteCount) {
    queue_.push_back({Bytes(frame_size), last_send_time_});
    queued_byte_count_ += frame_size;
    std::copy(message.begin(), message.end(), initialize_frame(queue_.back().bytes, message.size()).begin());
  }
  if (socket_) write_frames();
  if (socket_ && !tcp_stall_detector_.detect_stall(socket_, last_send_time_)) return connector_.reset();
  if (!connector_) start_connector(Duration::zero());
}

void MeshSender::keep_open() {
  if (!socket_) return;
  const TimePoint now = Clock::now();
  keep_deadline_ = now + kIdleTimeout;
  enable_keepalive(socket_);
  // A paused peer stalls the connection once its buffer is full, and completes no other handshake.
  if (now - last_send_time_ > kQueueTimeout) connector_.reset();
}

bool MeshSender::is_expired(TimePoint now) const {
  return now > keep_deadline_ && now - last_send_time_ > (socket_ && !connector_ ? kIdleTimeout : kQueueTimeout);
}

void MeshSender::start_connector(Duration delay) {
  connector_ = std::make_unique<Connector>(
      context_.loop, context_.key, destination_, context_.identity, delay,
      Connector::Handlers{[this](Connection connection) { adopt_connection(std::move(connection)); },
                          [this](ConnectError error) { handle_connect_error(error); }});
}

void MeshSender::adopt_connection(Connection connection) {
  connector_.reset();
  close_connection();
  discard_old_frames();
  has_failed_ = false;
  socket_ = std::move(connection.socket);
  key_ = connection.keys.send;
  tcp_stall_detector_ = {};
  watch_.emplace(context_.loop, socket_.get(), EPOLLIN, [this](std::uint32_t events) { handle_events(events); });
  write_frames();
}

void MeshSender::handle_connect_error(ConnectError error) {
  has_failed_ = true;
  if (context_.handlers.on_connect_error) context_.handlers.on_connect_error(destination_, error);
}

// The peer sends nothing, so any input event means that the connection has ended. Reconnecting at once tells the
// owner promptly if the peer has exited.
void MeshSender::handle_events(std::uint32_t events) {
  if (events == EPOLLOUT) return write_frames();
  close_connection();
  if (!connector_ && !is_expired(Clock::now())) start_connector(Connector::kReconnectDelay);
}

void MeshSender::close_connection() {
  watch_.reset();
  abort_connection(socket_);
  written_frame_count_ = written_byte_count_ = 0;
}

void MeshSender::write_frames() {
  while (!queue_.empty()) {
    Bytes& frame = queue_.front().bytes;
    if (written_byte_count_ == 0) seal_frame(frame, key_, written_frame_count_ + 1, 0);
    const ByteView unwritten = std::span(frame).subspan(written_byte_count_);
    written_byte_count_ += write_socket(socket_, {&unwritten, 1}).value_or(0);
    if (written_byte_count_ < frame.size()) break;
    ++written_frame_count_;
    pop_frame();
  }
  watch_->set_events(queue_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

void MeshSender::discard_old_frames() {
  const TimePoint now = Clock::now();
  while (!queue_.empty() && now - queue_.front().send_time > kQueueTimeout) pop_frame();
}

void MeshSender::pop_frame() {
  queued_byte_count_ -= queue_.front().bytes.size();
  queue_.pop_front();
  written_byte_count_ = 0;
}

}  // namespace libra
