#pragma once

#include "membership/job.h"

namespace libra {

// Returns what the kernel knows about this agent's connections to the other hosts of `roster`, one entry per host. The
// heartbeats cross every link that the ranks use. `elapsed_s` is the age of the job.
std::vector<LinkProfile> measure_links(const Roster& roster, int node_index, double elapsed_s);

}  // namespace libra
