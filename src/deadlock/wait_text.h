#pragma once

#include <span>
#include <string>

#include "deadlock/wait_graph.h"

namespace libra {

// Returns "deadlock: rank 0 -> rank 1 -> rank 0", in at most 511 bytes, with any limit that blocks the cycle, or
// the ranks that have not made a checkpoint call. `active_reports` are those of ranks that compute between their polls.
std::string format_deadlock_error(const WaitCycle& entry, const BlockedWaits& waits,
                                  std::span<const WaitReport> active_reports = {});

// Returns one indented line for each rank of `cycle`, with its call, peer, tag, communicator and byte count.
std::string format_cycle_details(const std::vector<int>& cycle, const BlockedWaits& waits);

// Returns a phrase such as "MPI_Recv: receive from rank 1, tag 7, 64 bytes, on MPI_COMM_WORLD".
std::string describe_wait(const WaitReport& report, const WaitEdge& edge);

}  // namespace libra
