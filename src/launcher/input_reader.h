// Reads stdin on behalf of rank 0. Each attempt of the job receives the input from its first byte, so that a restarted
// program reads the same parameters: a regular file is read again, and other input is spooled.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "launcher/input_spool.h"
#include "network/event_loop.h"

namespace libra {

// Returns all of stdin if it is short and already complete: a file, /dev/null, or a pipe without writers, which the
// call drains. Never blocks.
std::optional<std::string> read_complete_input();

class InputReader {
 public:
  // Receives an empty string at the end of the input.
  using Handler = std::function<void(std::string bytes)>;

  struct ErrorHandlers {
    // The job can go on, but cannot restart.
    std::function<void(const std::string&)> on_warning;
    // A request cannot be answered.
    std::function<void(const std::string&)> on_error;
    // The stream has failed after its last bytes, which matters only to a rank that reads further.
    std::function<void(const std::string&)> on_stream_error;
  };

  // SIGTTIN must be ignored.
  InputReader(EventLoop& loop, bool can_restart, ErrorHandlers error_handlers);

  // Replaces the open request, if any.
  void request_input(std::uint64_t offset, Handler handler);

 private:
  std::string read_stored_input(std::uint64_t offset) const;
  void spool_bytes(const std::string& bytes);
  ssize_t read_available_bytes(std::string& bytes) const;
  void read_stream();

  EventLoop& loop_;
  ErrorHandlers error_handlers_;
  std::optional<off_t> file_offset_;  // of the first byte, if stdin is a regular file
  std::optional<InputSpool> spool_;
  std::string spool_error_ = "--max-restarts=0 keeps no copy of stdin";  // why `spool_` is empty
  std::uint64_t stream_byte_count_ = 0;
  bool has_stream_ended_ = false;
  std::string stream_error_;
  FileDescriptor nonblocking_stream_;  // a second open file of a pipe or a terminal
  Handler handler_;
  std::optional<Watch> watch_;
  Timer foreground_timer_;
};

}  // namespace libra
