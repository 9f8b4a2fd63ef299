#pragma once

#include "membership/job.h"

namespace libra {

// What a job runs on the host of one node. Virtual nodes share a host.
struct HostSharing {
  int node_count = 0;
  int rank_count = 0;
  int preceding_rank_count = 0;  // on the nodes with lower indices
};

// Nodes share a host if their IP addresses are equal; host names are not unique. O(nodes).
HostSharing compute_host_sharing(const Roster& roster, const Placement& placement, int node_index);

}  // namespace libra
