// Sends each peer its block directly. In round d, rank r exchanges with the rank (d - r) modulo the larger group's
// size, so every round is a matching, and a window of rounds is in flight. Cost: one message per nonempty block.
#pragma once

#include <functional>

#include "collective/call.h"

namespace libra {

// `get_input(rank)` gives the block for a peer. If it is empty, as for MPI_IN_PLACE, that is the block of `output`.
Routine exchange_pairwise(Call& call, std::function<TypedBuffer(int)> get_input, const BlockBuffer& output);

}  // namespace libra
