// Reads stdin on behalf of rank 0. Each attempt of the job receives the input from its first byte, so that a restarted
// program reads the same parameters: a regular file is read again, and other input is kept in memory.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "network/event_loop.h"

namespace libra {

class InputReader {
 public:
  static constexpr std::size_t kMaxReplaySize = 64 * kMiB;
  // Receives an empty string at the end of the input.
  using Handler = std::function<void(std::string bytes)>;

  // Keeps at most `replay_limit` bytes. SIGTTIN must be ignored.
  InputReader(EventLoop& loop, std::size_t replay_limit);

  // Replaces the open request, if any. Returns false if the bytes at `offset` have been discarded.
  bool request_input(std::uint64_t offset, Handler handler);

 private:
  std::string read_file(std::uint64_t offset) const;
  void read_stream();

  EventLoop& loop_;
  std::size_t replay_limit_;
  std::optional<off_t> file_offset_;  // of the first byte, if stdin is a regular file
  std::string replay_buffer_;
  std::uint64_t stream_byte_count_ = 0;
  bool has_stream_ended_ = false;
  Handler handler_;
  std::optional<Watch> watch_;
  Timer foreground_timer_;
};

}  // namespace libra
