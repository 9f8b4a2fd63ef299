# Fencing, and ranks that are slow to die

**Problem.** A paused node was replaced, woke up, and its ranks overwrote newer output while the job exited 0. Epochs kept
such ranks out of messages and checkpoints, but not out of the program's own files. On f333647, two ranks and a child that were cut off and
ignored their error took 96,692 steps after the restart. The fix must not slow the model, add traffic that grows with the node
count, or delay a restart beyond about 17 s from the loss, and a suspended job must continue.

## Where a lease comes from

| Option | Result |
|---|---|
| each agent asks a majority | O(nodes) messages per agent; rejected on paper |
| gossip a vector of times, one per member | 8 KB per heartbeat at 1,000 nodes; rejected on paper |
| a permanent root grants leases over a tree | makes node 0 special, and its 8 s pause would use up everyone's lease |
| the overlay neighbours alone | unsafe: the middle of a cut-off rack hears all of its neighbours (the seeded defect `without_distant_evidence`) |
| one number: the minimum of the neighbours' expiries plus 1 s per hop | safe, but it counts to infinity: after a suspension of an hour it would need many minutes to catch up; rejected on paper |
| one number per distance, up to the overlay's diameter | built: 8 bytes per level in the existing heartbeats, no new message |

That is evidence from all nodes, not from a majority, so one lost node stops all renewals. Survivors need theirs for the grace
period, and get it from the coordinator, which polls everybody at that time anyway and so has a real quorum. Spares are left out
of the first source, since their loss must not matter.

## How long the next attempt waits

Waiting one lease from the vote is simple, and gives 10.5 + 15 = 25.5 s. Instead the voters seal: they stop contributing and report
when they last heard each neighbour, which is one more round trip. The wait then counts from the loss, and overlaps the verdict and
the storage recovery. The delay is part of the plan, and an attempt that fails during it passes the rest on.

Eight virtual nodes and a spare, node 0 stopped, load average 70 on 32 cores: the new ranks ran after 15.01, 15.15 and 15.23 s. Without leases that
was about 10.5 s. A crashed rank or a proven exit waits for nothing.

The lease is the timeout plus 5 s. A cut-off side reaches its own verdict at 10 to 13 s, and a lease is up to 1 s old, so less would stop
ranks before their error.

What failed in the simulation:

- With renewals only on ticks and at a lease's start, two 8 s faults 2 s apart expired leases on 100 nodes: the distant levels had not
  recovered. A level that becomes recent again is now sent on at once.
- Making the first attempt wait for its first renewal broke the test that 512 nodes start and end within 10 ms. An agent is older than
  the first view, so its own start is evidence enough.
- Foreseen, not observed: in a one-way cut the neighbours hear the node until the verdict, which would give 25 s. They now ignore the
  timestamps of a node that reports 2 s of silence, which gives under 17.5 s.

The simulation checks at each start and renewal that no older rank can run, with clocks that differ in offset and by 0.2% in rate.
Seeds 1 to 2,500 of `SeededFencing.NoRankOutlivesItsLease` and `SeededFaults.InvariantsHoldUnderAnyFaults` pass. Three seeded defects
(no start delay, no distant levels, no quorum) are caught in the quick set.

## Stopping a rank

| Option | Result |
|---|---|
| the agent stops its ranks | misses a paused agent, and ranks that resume first; kept for processes without the library |
| a timer sends SIGSTOP | SIGCONT discards it, which is exactly the case to cover |
| a timer sends SIGKILL | ends a suspended job |
| a timer with an ordinary signal | OpenMP and I/O libraries block signals, and programs take them over |
| one timer for the process | the other threads run until the handler has stopped them |
| a timer per thread, with glibc's signal 33 | built; the handler stops the process group, and glibc's `setuid` still works |

The guard starts when the library is loaded, since a program can write before `MPI_Init`. Its thread uses 0.016% of a core. The price is one
`EINTR` after a pause longer than the lease. Restarting the interrupted call would need its number, which the signal context no longer has.
Disarming the timers for SIGTSTP was rejected, since a suspended node can be replaced too.

ThreadSanitizer has a thread of its own that gets the signal too, and crashed in the instrumented handler.

Two further holes: a wrapper's children outlived a killed agent until `mpiexec` killed them, and a rank that could not die (a frozen cgroup v1)
shielded its descendants in other sessions from `kill_descendants`. A pipe with `F_SETSIG` now has the kernel kill each rank's group with the agent.

## Slow core dumps, exits and execs

A dump or an exit ends the heartbeat thread first, so it looked like a pause. The agent now reads the thread flags `PF_DUMPCORE` and `PF_EXITING` of a rank that has
missed two heartbeats. `CoreDumping` in `/proc/PID/status` was the alternative, but it depends on the main thread. The signal number is visible only from Linux 5.17.
A dump must be spared by every path that kills: the group signal, the sweep of descendants, the pipe above, and the agent's own exit.

The tests need no privilege: a rank at `SCHED_IDLE` beside two busy loops dumps or frees 512 MiB for as long as the test likes, and a file lease blocks an exec.

`vfork` suspended the agent's control thread during an exec, so a slow file server made the node unreachable. Ranks now start from a thread. Medians of
9 alternating runs of `true` under that load, before and after all of these changes: 22 and 27 ms for 1 rank, 353 and 366 ms for 128, and 75 and 81 ms for 64 ranks on 16 nodes.

The first version of that read a rank's control socket before the thread had reported the start. Under load, 2 of 1,024 ranks asked for their checkpoint in between,
the reply was dropped because the rank did not count as running, and the job hung. I first blamed the machine's load, and then the leases; `libra status` and a run
without leases showed the cause.
