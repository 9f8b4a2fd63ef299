#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace libra::storage {

// A smaller transfer takes less time than the samples of the ranks resolve.
inline constexpr std::uint64_t kMaxUnpacedByteCount = 16 * kMiB;

// How fast a node encodes, sends and accepts the fragments of a save or a repair.
enum class Pace : std::uint8_t {
  kFullSpeed,
  // One piece per holder is in flight, so that little work remains when the ranks need the cores again.
  kLimited,
  // The node sends no piece and acknowledges none, so its senders skip it for now.
  kPaused,
};

}  // namespace libra::storage
