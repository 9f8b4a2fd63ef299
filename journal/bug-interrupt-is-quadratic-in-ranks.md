# An interrupted node took minutes to end

**Found by** the case `fatal_errors_of_many_local_ranks_abort_agent`, whose timeout interrupted 3,600 ranks per node on four loaded cores. Each agent then reaped a few ranks per second, with a core fully busy.

**Cause.** After an interrupt, `RankSignals::defer_exit` looks for a program that has outlived its wrapper. For each exit it listed all descendants of the agent, and read each one's id in its own PID namespace.

**Fix.** If the process that has exited is the one that called `MPI_Init`, there is no wrapper and no search.

| From SIGTERM to the exit of `mpiexec`; 800 ranks on one node, four loaded cores, alternating | Seconds |
|---|---|
| before | 15.8, 16.1, 16.0 |
| after | 0.73, 0.56, 0.91 |

**What remains.** Ranks below wrappers still cost one search each. By the square law that is 0.4 s for 128 ranks on those cores; it was not measured.
