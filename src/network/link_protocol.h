// One end of a reliable link, without I/O. The owner supplies connections, bytes and the time.
//
// Invariant: the receiver accepts only the next sequence number, and the sender keeps every frame that is not
// acknowledged, so messages arrive exactly once and in order whatever connections are used. Each end opens a
// connection with an acknowledgement and sends messages only after the peer's, from the position that it names.
//
// Cost: one copy and one checksum per message when sending, one checksum when receiving, and 32 to 39 extra bytes.
// An acknowledgement has its own frame only after 200 ms or 1 MiB of input without output.
#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "network/channel.h"
#include "network/frame_reader.h"
#include "network/link_counters.h"
#include "network/link_state.h"
#include "network/send_queue.h"
#include "network/stall_detector.h"

namespace libra {

class LinkProtocol {
 public:
  // The handler may append messages and produce output.
  using MessageHandler = std::function<void(ByteView message)>;

  LinkProtocol(BufferPool& pool, LinkCounters& counters, MessageHandler handler,
               std::size_t read_window_size = FrameReader::kDefaultWindowSize)
      : pool_(pool),
        counters_(counters),
        handler_(std::move(handler)),
        read_window_size_(read_window_size),
        queue_(pool) {}

  // Queues a message and returns its bytes for the caller to fill.
  MutableByteView append_message(std::size_t byte_count);
  // Fills the end of the last message without a copy. Both sizes are multiples of 8. `bytes` stay valid until the
  // message is acknowledged or copy_references has covered them.
  void add_reference(ByteView bytes) { queue_.add_reference(bytes); }
  void copy_references(ByteView source) { queue_.copy_references(source); }
  // Offsets in the stream of frames.
  std::uint64_t get_end_offset() const { return queue_.get_end_offset(); }
  std::uint64_t get_acknowledged_offset() const { return acknowledged_.offset; }
  // The number of connections on which the peer has answered since it last acknowledged a message.
  std::uint64_t get_resend_count() const { return resend_count_; }
  // On the current connection, or 0.
  std::uint64_t get_written_offset() const { return session_ ? session_->written_offset : 0; }

  // Replaces the current connection, unless that has a higher generation or, at the same generation, an initiator
  // with a lower index. Both ends thus keep the same one of two simultaneous connections. Returns whether it did.
  bool adopt_connection(const ConnectionIdentity& identity, const SessionKeys& keys, TimePoint now);
  void drop_connection() { session_.reset(); }
  std::uint64_t get_next_generation() const { return generation_ + 1; }

  // Returns whether the owner should be making a new connection. `is_tcp_stalled` is from a TcpStallDetector.
  bool needs_connection(TimePoint now, bool is_tcp_stalled) const;

  // The next five functions require a connection.
  MutableByteView get_input_buffer() { return session_->reader.get_input_buffer(); }
  // Returns false if the input is invalid; the owner then drops the connection.
  bool handle_input(std::size_t byte_count, TimePoint now);
  // Fills `views` with the bytes to write next and returns the filled part.
  std::span<ByteView> prepare_output(std::span<ByteView> views, TimePoint now);
  void consume_output(std::size_t byte_count);
  // Makes the next output acknowledge all input.
  void expedite_acknowledgement() { session_->acknowledgement_deadline = TimePoint(); }

  // When to call prepare_output, if its last output was consumed, and needs_connection again.
  std::optional<TimePoint> get_acknowledgement_deadline() const;
  std::optional<TimePoint> get_stall_check_time(TimePoint now) const;

  std::size_t get_queued_byte_count() const;
  bool is_acknowledged() const { return acknowledged_.offset == queue_.get_end_offset(); }

  // The queue must hold no reference.
  LinkState save_state() const;
  // Call it before any other function.
  void restore_state(const LinkState& state);

 private:
  // A frame boundary in the send queue.
  struct Position {
    std::uint64_t offset = 0;
    std::uint64_t message_count = 0;
  };

  struct Session {
    FrameReader reader;
    FrameKey send_key;
    std::pair<std::uint64_t, std::int64_t> priority;
    std::optional<TimePoint> acknowledgement_deadline;
    std::size_t unreported_byte_count = 0;  // Input since the last sealed frame.
    bool is_resumed = false;                // Whether the peer's first frame has arrived.
    Position sealed;
    std::uint64_t written_offset = 0;
    std::array<std::byte, sizeof(FrameHeader)> acknowledgement_frame{};
    std::size_t unwritten_acknowledgement_size = 0;
  };

  bool handle_frame(const Frame& frame, TimePoint now);
  bool handle_acknowledgement(std::uint64_t message_count, TimePoint now);
  void schedule_acknowledgement(TimePoint now);
  void seal_messages();
  void seal_acknowledgement();
  std::size_t seal_next_frame(MutableByteView bytes, std::uint64_t sequence_number, ByteView tail = {});

  BufferPool& pool_;
  LinkCounters& counters_;
  MessageHandler handler_;
  std::size_t read_window_size_;
  SendQueue queue_;
  Position acknowledged_;
  std::uint64_t resend_count_ = 0;
  std::uint64_t max_written_offset_ = 0;  // Over all connections.
  std::uint64_t received_message_count_ = 0;
  std::uint64_t generation_ = 0;
  StallDetector stall_detector_;
  std::optional<Session> session_;
};

}  // namespace libra
