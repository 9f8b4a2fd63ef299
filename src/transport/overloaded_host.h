// Scheduling on a host that has few cores for its ranks and exchanges messages with other hosts. There the network
// competes with the ranks for processor time. journal/network-path.md has the measurements.
#pragma once

#include "transport/node_segment.h"

namespace libra {

inline bool is_overloaded_cluster_host(const NodeSegment& segment) {
  return segment.has_other_hosts() &&
         segment.is_heavily_oversubscribed_by(segment.get_configuration().host_process_count);
}

// The agent forwards the packets of all ranks. With the scheduling weight of one rank, it would wait for the core until
// every rank has computed, and so would the other hosts. Raising its priority needs a privilege; lowering that of the
// program's threads does not. The library's threads keep theirs.
void lower_rank_priority(const NodeSegment& segment);

}  // namespace libra
