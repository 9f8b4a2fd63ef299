#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace libra {

// A second path for the byte streams of one connection of a link. Each direction starts on the socket and may continue
// on the bypass from any byte. The socket stays open, and its end is that of both paths. The owner of a bypass calls
// Link::handle_bypass_event when it has input or space.
class Bypass {
 public:
  virtual ~Bypass() = default;

  // `socket_byte_count` is what the socket has carried in that direction so far.
  // Returns the number of bytes that it has taken, or nothing while the output stays on the socket.
  virtual std::optional<std::size_t> write_output(std::span<const ByteView> views, std::uint64_t socket_byte_count) = 0;
  virtual bool has_input(std::uint64_t socket_byte_count) const = 0;
  // Requires input. Returns the number of bytes that it has copied.
  virtual std::size_t read_input(MutableByteView buffer) = 0;
  // One end has found the connection stalled. The object is about to be destroyed.
  virtual void handle_stall() = 0;
};

}  // namespace libra
