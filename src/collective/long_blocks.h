// The blocks of a gather or a scatter that are too long for the tree.
//
// Each costs the root a rendezvous, and its host several packets. So those of moderate size from another node travel in
// bundles, between the root and that node's first rank. The others go directly between the root and their ranks.
#pragma once

#include <span>

#include "collective/call.h"

namespace libra {

inline constexpr std::int64_t kMaxForwardedBytes = 2 * kKiB;
// The shortest direct blocks fill a clearance window of 2 MiB per round trip.
inline constexpr std::int64_t kRootWindowSize = 1024;

struct RootedBlocks {
  const TypedBuffer* own_block;  // May be null at the root.
  const BlockBuffer& root_blocks;
  int root;
  bool is_gather;
  // The bytes that are sent for the positions of this rank's subtree, which starts at `first_position`.
  std::span<const std::int64_t> sizes;
  int first_position;
};

// For an intracommunicator. It transfers the blocks above kMaxForwardedBytes, except the root's.
Routine transfer_long_blocks(Call& call, RootedBlocks blocks);

}  // namespace libra
