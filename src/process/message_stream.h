#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "process/stream_writer.h"

namespace libra {

// One end of two pipes between processes that trust each other.
struct DuplexDescriptors {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

std::pair<DuplexDescriptors, DuplexDescriptors> create_duplex_pair();

// Returns the bytes that a MessageStream writes for `message`.
std::string frame_message(ByteView message);

// Exchanges length-prefixed messages without blocking.
class MessageStream {
 public:
  // `on_closed` runs once, after the last message. The handlers must not destroy the stream.
  MessageStream(EventLoop& loop, DuplexDescriptors descriptors, std::function<void(ByteView)> on_message,
                std::function<void()> on_closed);

  void send_message(ByteView message) { writer_.write_bytes(frame_message(message)); }
  bool is_flushed() const { return writer_.is_flushed(); }

 private:
  void read_messages();

  FileDescriptor source_;
  StreamWriter writer_;
  std::function<void(ByteView)> on_message_;
  std::function<void()> on_closed_;
  Bytes received_bytes_;
  std::optional<Watch> watch_;
};

}  // namespace libra
