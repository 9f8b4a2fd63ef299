#pragma once

#include <cstdint>

namespace libra {

// The values of MPI_ANY_SOURCE and MPI_ANY_TAG.
inline constexpr int kAnySource = -1;
inline constexpr int kAnyTag = -2;

// Identifies a matching space. A communicator has an even context for the program's messages and uses the next odd
// one for library traffic.
using ContextId = std::uint64_t;

constexpr bool is_library_context(ContextId context) { return (context & 1) != 0; }

// The addressing of a send, a receive or a probe.
struct Envelope {
  ContextId context = 0;
  // The world rank of the destination or the source; a receive or a probe may use kAnySource.
  int peer = 0;
  // Any nonnegative value; a receive or a probe may use kAnyTag.
  int tag = 0;
  // Identifies the collective call in a library context. A receive that matches a message with another signature
  // or another byte count gets no data and completes with ErrorClass::kNotSame. Signature 0 accepts shorter messages.
  // A partitioned message, whose tag is a channel number, has the program's tag here.
  std::uint32_t signature = 0;
};

}  // namespace libra
