#pragma once

#include <cstdint>

namespace libra::storage {

// How fast a node encodes, sends and accepts the fragments of a save or a repair.
enum class Pace : std::uint8_t {
  kFullSpeed,
  // One piece per holder is in flight, so that little work remains when the ranks need the cores again.
  kLimited,
  // The node sends no piece and acknowledges none, which stops its senders too.
  kPaused,
};

}  // namespace libra::storage
