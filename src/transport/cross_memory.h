// Reads from the private memory of another rank of the node (cross-memory attach). Many containers deny it, so it is
// only an optimization.
#pragma once

#include "transport/node_segment.h"

namespace libra {

// Lets the other children of this process's parent read its memory, and publishes how to address it.
void offer_cross_memory(RankStatus& status);

// Returns false if the read is denied or incomplete, or if the owner may have stopped keeping the bytes unchanged.
bool read_cross_memory(const RankStatus& owner, std::uintptr_t address, MutableByteView output);

}  // namespace libra
