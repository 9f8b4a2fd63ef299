// Carries a pipe across a lossy transport by stop and wait. One chunk is in flight, and the receiver acknowledges it
// once its own pipe has taken it, so each end holds one chunk and a slow reader throttles the writer.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "launcher/fallback_log.h"
#include "launcher/relay_protocol.h"
#include "process/stream_writer.h"

namespace libra {

using RelaySender = std::function<void(const RelayMessage&)>;

class StreamSender {
 public:
  StreamSender(EventLoop& loop, StreamId stream, FileDescriptor pipe, RelaySender send);

  void handle_acknowledgement(const StreamAcknowledgement& acknowledgement);
  // Repeats the chunk in flight if the previous call already found it there. Sends an incomplete line that nothing
  // follows.
  void retransmit_chunk();
  // Copies the chunk in flight and then the pipe to `log`, without waiting for the receiver. A receiver that answers
  // again gets those bytes from the log.
  void start_diversion(FallbackLog& log);
  void stop_diversion();

  // Notes the bytes that the pipe has taken so far.
  void set_mark();
  // Whether the lines before the mark are with the receiver or, during a diversion, in the log.
  bool advance_to_mark();

  // The time for which the chunk in flight has been repeated without any answer.
  Duration get_unanswered_time() const { return unanswered_count_ * kRelayRetryInterval; }
  // Whether the receiver has acknowledged the end of the stream.
  bool is_finished() const { return !pipe_ && !chunk_ && has_sent_end_; }
  bool has_read_end() const { return !pipe_; }
  bool has_undelivered_bytes() const { return (chunk_ && !chunk_->bytes.empty()) || !partial_line_.empty(); }

 private:
  void read_pipe();
  void forward_bytes(std::string bytes);
  void advance_stream();
  void send_logged_chunk();
  void send_chunk(std::string bytes);

  EventLoop& loop_;
  StreamId stream_;
  FileDescriptor pipe_;
  RelaySender send_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t read_byte_count_ = 0;
  std::uint64_t marked_byte_count_ = 0;
  bool has_reached_mark_ = true;
  std::optional<StreamChunk> chunk_;
  // Precedes the bytes of the next read. If a cut delayed those, the launcher would write it as an incomplete line.
  std::string partial_line_;
  bool is_chunk_overdue_ = false;
  int unanswered_count_ = 0;
  bool has_sent_end_ = false;
  bool is_diverted_ = false;
  FallbackLog* log_ = nullptr;
  std::deque<FallbackLog::Extent> unsent_extents_;
  std::optional<Watch> watch_;
};

class StreamReceiver {
 public:
  StreamReceiver(EventLoop& loop, StreamId stream, FileDescriptor pipe, RelaySender send);

  void handle_chunk(const StreamChunk& chunk);

 private:
  void acknowledge_last_chunk() const { send_(StreamAcknowledgement{stream_, next_sequence_ - 1}); }

  StreamId stream_;
  RelaySender send_;
  std::uint64_t next_sequence_ = 0;
  StreamWriter writer_;
};

}  // namespace libra
