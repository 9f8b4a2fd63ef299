// Unless it tracks processes by cgroup, Slurm signals a task of `srun --mpi=pmi2` but not its agent. So the task starts
// two processes in which Slurm's signals stay pending: a sibling for proctrack/linuxproc, and that one's child, in the
// task's process group, for proctrack/pgid.
#pragma once

#include <sys/types.h>

namespace libra {

// The sibling, which starts with all signals blocked. Both processes exit when the pipe `descriptor` has no writer.
[[noreturn]] void run_signal_recorder(int descriptor);

// Returns a termination signal that either process has got, or 0.
int find_recorded_signal(pid_t recorder_pid);

}  // namespace libra
