// The helper that MPI_Init runs under a PMI-1 launcher (see transport/foreign_launcher.h).
//
// Node 0 publishes the job key and its address through PMI. The helper of each node's first rank collects the sockets
// of the node's other ranks and becomes the launcher of one agent; the other helpers exit. The variable LIBRA_OPTIONS
// holds options of mpiexec, such as --checkpoint-dir. Ranks cannot be restarted, since they are not the agent's
// children.
#pragma once

#include "base/file_descriptor.h"

namespace libra {

// Returns the exit status.
int run_task_helper(FileDescriptor task_socket, pid_t recorder_pid, int recorder_descriptor);

}  // namespace libra
