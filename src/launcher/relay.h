// The process that ssh or srun starts on each host. It starts its subtree, contacts the launcher, leaves the ssh
// session, and then runs the host's agent as its child.
//
// A launcher that exits closes its connection in order and refuses new ones, and the relay then kills the agent. Any
// other launcher that does not answer has lost its host or its network, and the job goes on. A job that a
// signal is ending keeps its grace period without a launcher, since Slurm kills the batch script's processes early.
#pragma once

#include <sys/resource.h>

namespace libra {

// Reads a RelayBootstrap from stdin and returns the exit status.
int run_relay(rlim_t rank_descriptor_limit);

}  // namespace libra
