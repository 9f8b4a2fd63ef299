#include "launcher/relay_stream.h"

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
  chunk_.reset();
  advance_stream();
}

void StreamSender::retransmit_chunk() {
  if (chunk_ && std::exchange(is_chunk_overdue_, true)) send_(*chunk_);
}

void StreamSender::divert_stream(int descriptor) {
  if (std::exchange(diversion_, descriptor) == descriptor) return;
  if (descriptor >= 0 && chunk_) write_blocking(descriptor, chunk_->bytes);
  advance_stream();
}

void StreamSender::read_pipe() {
  std::string bytes(kMaxChunkSize, '\0');
  bytes.resize(std::max<ssize_t>(::read(pipe_.get(), bytes.data(), bytes.size()), 0));
  if (bytes.empty()) {
    watch_.reset();
    pipe_.reset();
  } else if (diversion_ >= 0) {
    write_blocking(diversion_, bytes);
  } else {
    send_chunk(std::move(bytes));
  }
  advance_stream();
}

void StreamSender::advance_stream() {
  if (!pipe_) {
    if (!chunk_ && !std::exchange(has_sent_end_, true)) send_chunk({});
  } else if (chunk_ && diversion_ < 0) {
    watch_.reset();
  } else if (!watch_) {
    watch_.emplace(loop_, pipe_.get(), EPOLLIN, [this](std::uint32_t) { read_pipe(); });
  }
}

void StreamSender::send_chunk(std::string bytes) {
  chunk_ = {stream_, next_sequence_++, std::move(bytes)};
  is_chunk_overdue_ = false;
  send_(*chunk_);
}

StreamReceiver::StreamReceiver(EventLoop& loop, StreamId stream, FileDescriptor pipe, RelaySender send)
    : stream_(stream), send_(std::move(send)), writer_(loop, std::move(pipe), [this] { acknowledge_last_chunk(); }) {}

void StreamReceiver::handle_chunk(const StreamChunk& chunk) {
  if (!writer_.is_flushed()) return;
  if (chunk.sequence + 1 == next_sequence_) return acknowledge_last_chunk();
  if (chunk.sequence != next_sequence_) return;
  ++next_sequence_;
  if (chunk.bytes.empty()) writer_.close_destination();
  writer_.write_bytes(chunk.bytes);
}

}  // namespace libra
