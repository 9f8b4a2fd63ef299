// Moves data along the tree of a Hierarchy. Cost: O(radix) messages per rank and level, and one hop per level.
// A routine may end before its last sends do.
#pragma once

#include "collective/packed_blocks.h"

namespace libra {

// Receives `buffer` from the parent and sends it to the children.
Routine broadcast_through_tree(Call& call, const Role& role, TypedBuffer buffer);

// Fills in the blocks of the subtree, starting from this rank's, and sends them to the parent. With an exchange role, a
// rank without a parent obtains the blocks of all positions.
Routine gather_through_tree(Call& call, const Role& role, const PackedBlocks& blocks);

// Receives the blocks of the subtree from the parent and sends each child those of its subtree.
Routine scatter_through_tree(Call& call, const Role& role, const PackedBlocks& blocks);

}  // namespace libra
