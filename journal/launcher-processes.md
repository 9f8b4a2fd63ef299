# The launcher and its agents

## Problem
However a job ends, `kill -9` included, no process may stay behind, and a blocked stdout must not delay a heartbeat.

## Options
1. One process per node that is both launcher and agent. `PR_SET_PDEATHSIG` ends its ranks, but nothing ends what a
   rank's wrapper script started once that process is killed.
2. A launcher that forks the agents; both are child subreapers (chosen). Whichever is killed, the other inherits the
   orphans and kills them. Only killing both at once can leave a process, and then only one that is neither a rank nor
   has called `MPI_Init`.
3. A cgroup or PID namespace per job. It needs privileges that users of shared clusters lack.

## Decisions
- Agents are forked without an exec, so 512 virtual nodes do not parse options or load libraries 512 times. The launcher
  therefore starts its threads after the last fork.
- Ranks start by `vfork`, one per iteration of the event loop. `posix_spawn` cannot set the parent
  death signal, and a loop over all ranks would hold up heartbeats on a loaded core. With `clone(CLONE_VM)`
  ThreadSanitizer took the child's `dup2` and `exec` for the parent's and reported races on descriptors.
- The agent's parent death signal is SIGCONT, not SIGKILL: it has to run in order to kill its descendants, even if stopped.
- Output passes two forwarder threads, the agent's and the launcher's. Agents that wrote to a shared stdout directly would
  interleave lines above `PIPE_BUF`, and would block for good on a full pipe after the launcher's death.
- An agent that loses its launcher exits silently. The first plan was to flood an interrupt, but in join mode a host that
  kills all its processes would then end the whole job whenever the launcher happened to die first.
- A closed stdout (EPIPE) ends the job. The first version discarded the output, so `mpiexec yes | head` never ended.
  Other write errors, such as a full disk, still only discard output.
- An agent tells its launcher once that the job has a checkpoint. Before that, the launcher of a killed agent always printed
  `this job may have saved no checkpoint`. Reading the checkpoint directory instead would not work for a spare or a remote node.
- stdin is pulled by offset. A pushed stream cannot give the same input to a restarted rank 0, least of all on a spare.
- An exit with status 0 before `MPI_Init` is a failure only if another rank calls `MPI_Init`. Treating it as one at once
  breaks `mpiexec hostname`; never doing so hangs the other ranks.
- A rank has no heartbeat before `MPI_Init`, so the agent reads its process state. At first only state T counted, and a rank in a
  frozen cgroup hung the job: it shows as D (v1) or S (v2), like one that waits for I/O or sleeps. The agent now also reads
  `freezer.state` or `cgroup.events` of the rank's cgroup. A limit on time without CPU use would have reported a sleeping rank.
  A job that is frozen as a whole is not reported, since an agent does not count its own pauses.
- A replaced agent that resumed just after the others had exited kept the launcher waiting for 120 s: it was no longer silent,
  and had nobody to learn the outcome from. The launcher now interrupts agents without an outcome one failure timeout after the
  job is over. Any outcome is not enough for that, since a minority can give up while the majority continues; it takes a success,
  or remaining agents that are fewer than both the nodes and the agents with an outcome. SIGKILL would be simpler, but
  could lose the output of a healthy agent that is still waiting for a silent neighbor.

## Loading Libra into a binary built for MPICH
`mpicc_abi` writes a `DT_RPATH`, which beats `LD_LIBRARY_PATH`: every rank would run as a one-rank MPICH job. `LD_PRELOAD`
would load Libra into every shell. An `LD_AUDIT` library of two functions and no dependencies changes only that look-up.
Its first version skipped run-path candidates and relied on `LD_LIBRARY_PATH`, which breaks under a wrapper script that
overwrites that variable; it now returns the absolute path.

Using the audit library for every rank was wrong too. Under `LD_AUDIT`, glibc 2.36 sizes static thread-local storage before
it loads the program's libraries: `libtsan` and a test library with a 100 KB initial-exec block failed to load, and
LeakSanitizer crashed on the dynamic blocks. The agent now reads the executable's dynamic section and uses
`LD_LIBRARY_PATH` where that suffices. Other programs get the audit library and 8 KiB of spare static storage.

## The outcome after replaced nodes resume

With 2 nodes and 2 spares, both original nodes replaced, and a program that exits with 7, a review resumed the old agents as the job ended. Counting agents
gave a tie: `mpiexec` waited for `--join-timeout` in 12 of 12 runs, and returned the old agents' status 1 in 3. The restart message that every node already sends
carries its epoch, so the launcher now knows the nodes of the last attempt, ends when they have all reported, and prefers their outcome. Then 8 of 8 runs returned 7 within 4 s.
