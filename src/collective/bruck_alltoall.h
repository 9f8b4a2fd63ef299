// Alltoall of short blocks of one size among U units: the nodes or parts of them, or the ranks of a single node. A
// unit's leader collects its members' blocks in one bundle per destination unit, padded to m x m blocks for the largest
// unit's size m.
//
// Invariant: bundle d is destined for the unit at distance d from its origin, and after step k it has travelled the
// distance given by the lowest k digits of d in base Hierarchy::kRadix (Bruck).
// Cost: log U steps of radix - 1 messages, each step with about U m^2 blocks.
#pragma once

#include "collective/call.h"

namespace libra {

// The answer is the same on all ranks of an intracommunicator.
bool should_use_bruck_alltoall(Call& call, std::int64_t block_byte_count);

// `input` may be `output`.
Routine run_bruck_alltoall(Call& call, const BlockBuffer& input, const BlockBuffer& output);

}  // namespace libra
