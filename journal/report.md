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

## The table of a step

The table needs order statistics over the nodes for each step, and the library knows no steps.

| Option | Why not, or why |
|---|---|
| a gather in each step | changes what it measures |
| one histogram per node, pooled | has no "last of each step", and mixes short and long steps |
| every 2^k-th step | a model that makes four reductions in turn would show one of them |
| the steps whose number hashes below a limit, which halves at 64 samples (chosen) | all ranks choose the same steps without a message; 1 KiB per node at the end, and exact quantiles for those steps |

A step ends with a collective call. A rare long step, such as one with output, is missed or overweighted by the sample.

## Restored ranks

A job on real machines reported -0.4 s of point-to-point time after two restores. The agent stopped the meters of killed ranks with a clock that stood still during a restart, whereas the ranks' clock counts that time.
A restored rank now publishes its clock's offset, and the agent sets the time from which the meter counts. That is a field of its own, because a rank may be frozen in the middle of a change.

## Checked against a run on 496 machines

- The discarded time counted from a save's confirmation, although the state is that of its start, which a paced save precedes by a minute.
- Five links of node 1 were called slow, with 50 ms. They carried only a heartbeat every 20 s, each of which had to wake its route. A link now needs a segment per second.
- "Last in 6 steps: node 37" named the spare that the node had moved to, and the ranks' times included the first part of a move's pause.
- A save's cost showed only as its stall. The report now compares the rate of one rank's MPI calls during saves with that between them. The sampled steps are too few for that, and the time before the first save would include the initialization.
