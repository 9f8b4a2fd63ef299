# The end-of-run report

**Problem.** `mpiexec --report` has to account for a whole job, with unmodified programs, in every launch mode, through
crashes and restarts, at 512 nodes, and must not slow a job that does not ask for it.

**Where to measure.**

| Option | Why not, or why |
|---|---|
| a PMPI wrapper library | displaces the user's own profiler, and needs preloading |
| timers in the engine's wait loop | misses packing and eager copies, and puts branches in the hottest loop |
| the bindings' call guard (chosen) | already tested one flag, for the thread lock; timing is a second bit of the same word |

`MPI_Wait` does not say what it waits for. Storing a category in each request handle would cost a store per request with
the report off, so the request has a virtual `get_activity()` that is called only with it on.

**How to collect.**

| Option | Why not, or why |
|---|---|
| a reduction in `MPI_Finalize` | gives nothing after a crash or an abort, where the report is most needed |
| each agent sends to the launcher | in join mode and under srun no launcher sees all nodes |
| each agent accumulates its own attempts | a lost node takes its history with it, and a spare starts from zero, which skews the means |
| shared-memory counters, merged by the membership coordinator (chosen) | rides on the result that each node already sends; earlier attempts travel in the restart plan, so they survive any node |

Every level keeps sums and five slowest entries, under 1 KB with 64-byte host names. Per-rank rows for 4,096 ranks would
have been 130 KB in each restart plan and outcome. The price is that the slowest ranks are those of the last attempt only.

**Cost.** A rank's `MPI_Irecv`, `MPI_Isend` to itself and `MPI_Waitall`, counted by callgrind over 100,000 rounds, took 2,235
instructions before the change and 2,241 after it with the report off. With it on, the round has eight clock readings.
