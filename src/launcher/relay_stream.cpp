#include "launcher/relay_stream.h"

#include <climits>

#include "process/descriptors.h"

namespace libra {
namespace {

constexpr std::size_t kMaxChunkSize = 64 * kKiB;

}  // namespace

StreamSender::StreamSender(EventLoop& loop, StreamId stream, FileDescriptor pipe, RelaySender send)
    : loop_(loop), stream_(stream), pipe_(std::move(pipe)), send_(std::move(send)) {
  advance_stream();
}

void StreamSender::handle_acknowledgement(const StreamAcknowledgement& acknowledgement) {
  if (!chunk_ || acknowledgement.stream != stream_ || acknowledgement.sequence != chunk_->sequence) return;
  unanswered_count_ = 0;
  if (acknowledgement.is_blocked) return;
  chunk_.reset();
  advance_stream();
}

void StreamSender::retransmit_chunk() {
  if (chunk_ && std::exchange(is_chunk_overdue_, true)) {
    ++unanswered_count_;
    send_(*chunk_);
  }
  if (partial_line_.empty() || !watch_ || has_queued_bytes(pipe_.get())) return;
  forward_bytes(std::exchange(partial_line_, {}));
  advance_stream();
}

void StreamSender::start_diversion(FallbackLog& log) {
  log_ = &log;
  is_diverted_ = true;
  if (chunk_) log.append_bytes(chunk_->bytes);
  advance_stream();
}

void StreamSender::stop_diversion() {
  is_diverted_ = false;
  advance_stream();
}

void StreamSender::set_mark() {
  marked_byte_count_ = read_byte_count_ + count_queued_bytes(pipe_.get());
  has_reached_mark_ = false;
}

bool StreamSender::advance_to_mark() {
  while (is_diverted_ && read_byte_count_ < marked_byte_count_) read_pipe();
  has_reached_mark_ |= read_byte_count_ >= marked_byte_count_ && (is_diverted_ || !chunk_);
  return has_reached_mark_;
}

void StreamSender::read_pipe() {
  std::string bytes(kMaxChunkSize, '\0');
  bytes.resize(std::max<ssize_t>(::read(pipe_.get(), bytes.data(), bytes.size()), 0));
  read_byte_count_ += bytes.size();
  if (bytes.empty()) {
    watch_.reset();
    pipe_.reset();
  }
  const std::size_t line_end = bytes.rfind('\n');
  const bool is_split = stream_ != StreamId::kControl && bytes.size() >= PIPE_BUF && line_end != std::string::npos;
  const std::size_t byte_count = is_split ? line_end + 1 : bytes.size();
  forward_bytes(std::exchange(partial_line_, bytes.substr(byte_count)) + bytes.substr(0, byte_count));
  advance_stream();
}

void StreamSender::forward_bytes(std::string bytes) {
  if (bytes.empty()) return;
  if (!is_diverted_) return send_chunk(std::move(bytes));
  if (const auto extent = log_->append_bytes(bytes)) unsent_extents_.push_back(*extent);
}

void StreamSender::advance_stream() {
  while (!chunk_ && !unsent_extents_.empty()) send_logged_chunk();
  if (!pipe_) {
    if (!chunk_ && !std::exchange(has_sent_end_, true)) send_chunk({});
  } else if (chunk_ && !is_diverted_) {
    watch_.reset();
  } else if (!watch_) {
    watch_.emplace(loop_, pipe_.get(), EPOLLIN, [this](std::uint32_t) { read_pipe(); });
  }
}

void StreamSender::send_logged_chunk() {
  std::optional<std::string> bytes = log_->read_extent(unsent_extents_.front());
  unsent_extents_.pop_front();
  if (bytes) send_chunk(std::move(*bytes));
}

void StreamSender::send_chunk(std::string bytes) {
  chunk_ = {stream_, next_sequence_++, std::move(bytes)};
  is_chunk_overdue_ = false;
  send_(*chunk_);
}

StreamReceiver::StreamReceiver(EventLoop& loop, StreamId stream, FileDescriptor pipe, RelaySender send)
    : stream_(stream), send_(std::move(send)), writer_(loop, std::move(pipe), [this] { acknowledge_last_chunk(); }) {}

void StreamReceiver::handle_chunk(const StreamChunk& chunk) {
  if (!writer_.is_flushed()) return send_(StreamAcknowledgement{stream_, chunk.sequence, true});
  if (chunk.sequence + 1 == next_sequence_) return acknowledge_last_chunk();
  if (chunk.sequence != next_sequence_) return;
  ++next_sequence_;
  if (chunk.bytes.empty()) writer_.close_destination();
  writer_.write_bytes(chunk.bytes);
}

}  // namespace libra
