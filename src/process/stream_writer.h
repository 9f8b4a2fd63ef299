#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "network/event_loop.h"

namespace libra {

// Writes to a pipe or a socket without blocking. The caller bounds the queue through is_flushed() or `on_flushed`.
// Once the reader has closed its end, the bytes are discarded. SIGPIPE must be ignored.
class StreamWriter {
 public:
  // `on_flushed` runs whenever the queue becomes empty, possibly inside write_bytes(). It may call any method.
  StreamWriter(EventLoop& loop, FileDescriptor destination, std::function<void()> on_flushed = {});

  void write_bytes(std::string_view bytes);
  // Closes the destination once the queue is empty.
  void close_destination();
  bool is_flushed() const { return queued_bytes_.empty(); }
  std::size_t get_queued_byte_count() const { return queued_bytes_.size(); }
  bool is_open() const { return static_cast<bool>(destination_); }

 private:
  void write_queued_bytes();

  EventLoop& loop_;
  FileDescriptor destination_;
  std::function<void()> on_flushed_;
  std::string queued_bytes_;
  bool is_closing_ = false;
  std::optional<Watch> watch_;
};

}  // namespace libra
