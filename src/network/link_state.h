#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace libra {

// What one end of a link needs to continue in another process. The states of both ends must be from one moment.
struct LinkState {
  std::uint64_t acknowledged_message_count = 0;
  std::uint64_t received_message_count = 0;
  std::uint64_t generation = 0;
  std::vector<Bytes> unacknowledged_messages;

  LIBRA_FIELDS(acknowledged_message_count, received_message_count, generation, unacknowledged_messages)
};

}  // namespace libra
