// The process that ssh or srun starts on each host. It starts its subtree, contacts the launcher, leaves the ssh
// session, and then runs the host's agent as its child.
//
// A launcher that has exited refuses connections, and the relay then kills the agent. A launcher that is only silent
// has lost its host, and the job goes on.
#pragma once

#include <sys/resource.h>

namespace libra {

// Reads a RelayBootstrap from stdin and returns the exit status.
int run_relay(rlim_t rank_descriptor_limit);

}  // namespace libra
