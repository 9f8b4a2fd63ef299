// Scheduling on a host that has few cores for its ranks and exchanges messages with other hosts. There the network
// competes with the ranks for processor time. journal/network-path.md has the measurements.
#pragma once

#include "transport/node_segment.h"

namespace libra {

// The agent forwards the packets of all ranks. With the scheduling weight of one rank, it would wait for the core until
// every rank has computed, and so would the other hosts. Raising its priority needs a privilege; lowering that of the
// program's threads does not. The library's threads keep theirs.
void lower_rank_priority(const NodeSegment& segment);

}  // namespace libra
