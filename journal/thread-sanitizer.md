# Checking shared memory with ThreadSanitizer

## Problem
ThreadSanitizer compares the accesses of threads by virtual address. It covers the agent's threads, the heartbeat thread and
`MPI_THREAD_MULTIPLE` as they are. But ranks are processes, and even engines in one process map the node's memory file at different
addresses, so it would pass any mailbox or collective stage without seeing a conflict.

## Options
- **A threaded unit test per structure** checks only the accesses that the test makes, and goes stale as the structures change.
  Several engines in one program also share the free lists, which are not thread-safe. Not built.
- **Chosen: the MPI tests with a thread per rank** (`tests/mpi/rank_threads`). The tests and the library are linked as one module, and
  each thread loads its own copy, with its own globals. `--wrap=mmap` returns addresses in a single mapping of the memory file. The
  library needs no change for this, and each test runs with both waiting policies.

## Does it detect races?
With the release store of a collective slot made relaxed, it reported the slot's data and call id. With the senders' acquire loads
of a ring's position and of the block mask made relaxed, it reported the payload copies. The unchanged code had no report in these
tests, the network tests, or the checkpoint and fault tests that `tools/check_races.sh` lists.

## What it cannot see
- The agent and a rank are still different processes, so their accesses to one mailbox, status block or checkpoint staging buffer
  are not compared. The mailbox code is the same as between ranks.
- Non-temporal stores and `pread` from the memory file are not instrumented, and fences order nothing for it.
- A lost wake-up is not a data race.

## Obstacles
Its run time has more static thread-local storage than the 8 KiB that ranks get under `LD_AUDIT`, so this build grants 1 MiB. Reports
go to files, since the fault tests kill processes and ignore their output.
