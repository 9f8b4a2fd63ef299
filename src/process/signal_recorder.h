// Unless it tracks processes by cgroup, Slurm signals a task of `srun --mpi=pmi2` but not its agent. So the task starts
// two processes in which Slurm's signals stay pending: a sibling for proctrack/linuxproc, and that one's child, in the
// task's process group, for proctrack/pgid. Below a wrapper they descend from the agent instead, and so they do
// under MPICH's mpiexec, which signals the process groups of its tasks.
#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace libra {

// The sibling, which starts with all signals blocked. Both processes exit when the pipe `descriptor` has no writer.
[[noreturn]] void run_signal_recorder(int descriptor);

// Starts the recorder as a child, which exits when `write_end` is closed. Returns 0 if it cannot start.
pid_t fork_signal_recorder(FileDescriptor& write_end);

// Returns a termination signal that either process has got, or 0.
int find_recorded_signal(pid_t recorder_pid);

}  // namespace libra
