# One-sided communication

## Problem

XIOS 3 needs windows, and polls them with atomic calls. Access must complete while the target computes, memory must stay bounded on 32,768 ranks, and the failure error, the deadlock
detector and images must all cover it.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Shared memory | a range of the node's memory file, which `fallocate` extends. Images needed no change at all | a file per window: images would have to learn of it. A fixed sparse area: a job without windows would fail under `ulimit -f` |
| Offsets in that file | a counter; freed ranges become holes | a free list: 63 bits never run out |
| Windows over the program's memory | commands, also within a node | cross-memory attach: containers deny it, and a process id that was read before an image is another process's after the restore |
| Target datatypes | each packet lists its own blocks, as runs | a cache of types at the target: state per origin and type |
| An access beyond the allowance | the call waits | a queue of operations: unbounded, or it waits too. Waiting also means that a call has always consumed its input, so Fortran temporaries and sections are safe |
| Flow control | an allowance per target, with grants that expire after 1 s | the credit of messages: unexpected messages could use it up and stall a window |
| Short accesses | batches, so an access and its flush are one packet | a packet each: a system call per access on a direct link |
| Sizes of other ranks | known if all are equal, or in shared memory; otherwise the target checks | a table: O(ranks) per window |
| `MPI_Win_lock_all` | local members at once, others on first access | a message to every rank |
| Atomicity | one spin lock per target | hardware atomics for single elements: they are not atomic with a concurrent array update |

**The lock's order.** A ticket lock for readers and writers is the simplest fair one. With lazy `MPI_Win_lock_all` it deadlocks correct programs: two ranks each hold one shared lock and
queue for the other behind an exclusive request. Plain reader preference starves a writer that readers poll for. So exclusive requests take tickets, and shared ones defer to them for at most 20 ms.

**Lock edges.** Tracking holders at the lock costs an atomic operation more, and the target may be running or paused. Instead each rank reports which of the awaited locks it holds, and a wait
needs all reporting holders that conflict with it. That is sound whatever is in flight, because a holder that is blocked keeps holding. It takes one more round of the detector.
A holder that has already received a deadlock error sends no report, so a later wait for its lock is found only when it exits.

**Polling programs.** Direct calls never wait, so every 32nd synchronization polls the engine. Yielding there on a crowded host would give away a time slice per 32 accesses, so
a rank yields only when it reads one address again and again.

## Measurements

Microseconds on 4 cores of a machine with a load average of 100 to 400, as the better of two runs, so differences below 30% mean little. `docs/windows.md` has the table.

| Change | Case | Before | After |
|---|---|---|---|
| no shared lock words for windows that commands serve | create and free; lock, add and unlock | 50; 1.0 | 5.8; 2.5 (Open MPI 2.5) |
| the counter's page stays mapped | allocate and free | 49 | 38 |
| fragments of 8 KiB within a node | put and get of 32 KiB | 9.5; 9.9 | 7.9; 8.8 |
| 64 KiB instead of 8 KiB per hold of the spin lock | direct accumulation of 32 KiB, against Open MPI | 1.79 times | 1.77 times: a wrong guess. The kernel makes NaNs canonical and uses AVX2 |

Open MPI shares an allocated window among the ranks of a host even when told to use TCP, so the TCP cases use `MPI_Win_create`.

### On an idle machine

32 EPYC cores, in µs; before is one run, after the median of three, on different machines of one type.

| Change | Case | Before | After | Best peer |
|---|---|---|---|---|
| an inlined path for one predefined type and a local member, which needs no check of the rank | put; get; accumulate; fetch and add | 0.057; 0.061; 0.084; 0.084 | 0.042; 0.032; 0.040; 0.038 | 0.028; 0.029; 0.035; 0.032 |
| with it, one compare-and-swap for a free exclusive lock, and no fence after its release | lock, add, unlock | 0.095 | 0.061 | 0.043 |
| a waiter spins before it registers | the same by 15 ranks | 21 | 18 | 14 |
| no reply for a long put while one is outstanding | 64 puts of 4 KiB, created | 93 | 31 | 59 |
| requests for progress | a get from a computing target: one node; TCP | up to 200,000 by design; not measured | 105; 611 | 18,000 (they wait for its next call) |

The gain for 64 puts is uncertain: on a loaded machine both versions ranged from 17 to 108, with the cores' distance.

**Requests for progress.** The origin decides, since only it knows that it waits for a passive target; a wake-up for each command would cost a halo of fences one in each step.
The request to another node goes through the agents, because nothing reads a computing rank's direct links for up to 200 ms. It carries no data, so it needs no order and may be lost.

**What stood in the way** of 1.2 times the best peer, in 9 of 66 cases:

| Case | Ratio | Measurement |
|---|---|---|
| fences over TCP on 16 ranks, 8 B and 32 KiB | 3.7, 2.6 | one `MPI_Barrier` takes 185 to 215 µs there, and the two fences with their put 451 to 480 in the same jobs. So counting commands in the barrier would save a tenth; the barrier's exchange among 16 nodes is the cost |
| put of 4 MiB over TCP; post and start with 32 KiB | 1.4, 1.4 | the link copies each packet to keep it until its acknowledgement, and checksums it. A get of that size, on the same path, takes 1,790 against 3,299. Sending in place was not built |
| direct put of 8 B; lock, add and unlock | 1.5, 1.4 | 14 and 18 ns. The profile is flat, over the call guard, the handle table and the checks. On 4 loaded cores both were within 1.02 of Open MPI |
| a first direct get after 2 ms of computation | 2.3 | 1.1 µs, in a mean of ten calls with cold caches |
| a lock that 15 ranks contend for | 1.26 | 1.2 µs per hand-over against 0.95; not analysed further |
| allocating and freeing a window on 16 ranks | 1.24 | 416 against 335 µs; a created window takes 12, so it is the mapping and its pages |

### A second machine

The same window code, with later changes to the message path, on another idle machine of that type. `docs/windows.md` has these medians of three runs. Six of 66 cases are over 1.2.
The others of the nine came to 0.98 to 1.18, partly because the peers were slower here, so they are near the limit and not fixed. Eight further cases exceeded 1.2 in single runs.

| Case | Libra, peer | Ratio | Measurement |
|---|---|---|---|
| fences over TCP on 16 ranks, 8 B and 32 KiB | 482, 175; 519, 206 | 2.8, 2.5 | an epoch has two barriers. Open MPI's barrier takes 66 to 98 µs and its epoch 174 to 243; Libra's barrier took 185 to 215, above. In it each node sends to 15 others, which saves hops on [a real network](network-path.md), and costs a loopback send each here |
| post and start with 32 KiB over TCP | 85, 60 | 1.4 | the 32 KiB add 52 µs to the epoch of 8 B, and 21 to Open MPI's. A profile on shared cores showed only waits, so the copy and the checksum named above are not confirmed |
| 64 puts of 4 KiB, created | 30, 21 | 1.4 | one put of the same 256 KiB takes 14 to 22 µs, and the 64 take 29 to 46: 0.25 to 0.37 µs for each packet. On a third machine the best peer took 34 to 73, so the ratio is not stable |
| lock, add, unlock | 0.058, 0.043 | 1.4 | 15 ns. In the profile the lock and the unlock have 41% of the samples, the accumulation with its kernel 25%, and its spin lock 10%; no function has over 17% |
| a first direct get after 2 ms of computation | 1.6, 1.2 | 1.3 | a mean of ten calls with cold caches: Libra's runs range from 0.9 to 5.6 µs, and the best peer's from 0.9 to 5.0 |

## Outside tests

| Suite | Layouts | Result |
|---|---|---|
| MPICH 4.2.1 `test/mpi/{rma,errors/rma,threads/rma,f77/rma,f08/rma}`, with the datatype pools | one node; direct links | 420 and 418 of 422 cases |
| mpi4py `test_rma`, `test_rma_nb`, `test_win`, `test_attributes`, `test_errhandler` and two for files | 1 and 4 ranks, and 4 on two nodes | 329 tests; all but the six that need sessions |

Exclusions: `aintf` declares `MPI_Aint_add` again, which Libra's `mpif.h` declares. One case of `epochtest` exceeded this run's 100 s; alone it passes on both layouts, in 209 and 128 s on loaded cores, within its own limit of 300.
`aint` and `aint_collattach` were not yet built for the run with direct links.

A second run, with all cases built, passed 420 on one node and 418 with direct links, on 4 cores at a load average of 900. `aintf` and that case of `epochtest` were the same exclusions.
With direct links `rma_contig` and `atomic_rmw_gacc` also exceeded the 100 s; alone they passed in 15 and 22 s.

Not run: the GPU list and the removed C++ bindings.

They changed three things: a lock or a start ends the epoch of a fence; an empty part of a noncontiguous window has a null address; and a query for `MPI_PROC_NULL` answers only if it can see the first part.

**NEMO 5.0 GYRE with XIOS 3**, 360 steps, 2 model ranks and 2 servers, `one_file` output through netcdf-c 4.9.2 and parallel HDF5 1.14.6. Two calls of NEMO that query XIOS before it has a context
(in `tra_ldf_init` and `dia_detide_init`) were removed, since XIOS 3 rejects them under MPICH too. All 23 files equal those of MPICH 4.3.2, on one node. They also do on four nodes with an image every 2 s,
where a server and its agent were killed within the 5th, 120th and 260th `MPI_File_write_at_all`, the last time without a spare.
The first run got a suspected-deadlock warning for the two idle servers, whose direct window calls did not count as operations. Now they do.

## What to do next

1. Shorten the barrier among few nodes on a fast network, or skip it in a fence with `MPI_MODE_NOPRECEDE` by deferring early commands at the target.
2. Send long puts in place on direct links, as messages are.
3. Allocate `MPI_Alloc_mem` from the node's memory file, which would make created and dynamic windows direct within a node.
