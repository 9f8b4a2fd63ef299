# The collectives of a single node

## Problem

Only the barrier, the allreduce and the long broadcast used shared memory directly (`shared-memory-collectives.md`). In the
sweep of all collectives Libra had half the speed of the best peer, and was slower in most cases. An 8-byte allreduce executed
2,245 instructions per rank, a third of them in coroutines and their `Call`.

Figures are µs per call on a 32-core AMD EPYC virtual machine. Variants ran alternately, and lists are single runs. The host
moves the virtual cores between core complexes and takes them away for milliseconds, so most runs report the median of seven
batches; "mean" marks those of the unchanged benchmark.

## Rooflines

Throwaway programs with bound threads and no library. A cache line takes 0.35 µs from one core complex to another.

| One flag from every thread to every thread | 8 threads | 32 threads |
|---|---|---|
| all read all lines | 1.13, 1.07, 1.13 | 2.73, 2.31, 2.06 |
| a leader reads them and publishes one | 1.17, 1.24, 1.27 | **1.78, 1.61, 1.63** |
| a line per pair of threads | **0.93, 0.88, 0.91** | 4.28, 4.58, 4.31 |
| a leader that writes a line per thread | 1.04, 0.96, 0.98 | 2.50, 2.10, 2.55 |
| two leaders | 1.27, 1.24, 1.18 | 2.25, 1.76, 1.98 |

The readers of one line are served in turn. Four flags per line, two exchanges, a shared counter, non-temporal stores, `prefetchw`
of the next line and delayed polling were no faster than the best of these.

| Allreduce of 1 MiB, 32 threads | Time | Of it: writing, reducing, reading results, waiting |
|---|---|---|
| each publishes 256 KiB, then reduces its slice of all | 1,094, 931, 973 | 190, 365, 140, 240 |
| the same with 1 MiB and non-temporal stores | 845, 863, 817 | 240, 220, 110, 190 |
| 31 rounds, each one slice of 32 KiB to one thread | **733, 719, 738** | 117, 190, 100, 265 |
| the same, two rounds ahead | 773, 638, 766 | 128, 205, 100, 240 |
| the same with non-temporal stores | 1,044, 883, 920 | 126, 260, 100, 400 |

Another 55 µs write and check the vectors. Groups of 2, 4 or 8 threads gained nothing. A core reads another complex's lines at 7 to
8 GB/s with any instruction or prefetch distance, and the waiting is for the slowest cores. So 1.5 times Intel MPI's speed, about
500 µs, is out of reach of two copies. `memcpy` into lines that others have read was as fast as non-temporal stores between
complexes and five times faster within one, and vector stores were three times slower: the string instruction does not fetch the lines.

## Design

One mechanism serves all collectives: each member has a ring of records that any number of others read (`NodeStream`). I considered
extending the slots' barrier steps, but a broadcast would then wait for all members, and consecutive calls could not overlap.

- Records are addressed by the call's sequence number and a round, not by a running count. A member that finds a mismatch skips to
  the next call, and later calls match again. A reader also fails if the writer has passed its position without a record.
- Nonblocking calls queue behind each other, which is legal because all members start them in one order. Persistent calls may start
  in different orders, so they keep using messages.
- A member may wait for another that is in any earlier call, so all these waits have one tag in the deadlock detector's graph.
- The algorithms are resumable functions instead of coroutines, so a blocking call runs them without a `Call`. It polls the engine
  once, for other requests.
- A call without data only passes its position, so that a member that expects data finds a mismatch. At first it only entered the
  digest, in every communicator. Then 0 against another count was a deadlock report, and in a loop of `MPI_Test` no error at all.
  Passing the position costs 0.01 to 0.02 µs (broadcast, 2 ranks: 0.073 without, 0.084 with; medians of three alternating runs). Without a
  stream such a call runs its algorithm again.
- The set-up goes up and down the node's tree a second time, to agree that every member has mapped the region, which takes up to 140 MiB
  of address space. Before, a member near `ulimit -v` failed its barrier, and the others got a deadlock report.

## Each change by itself

| Change | Case | Without | With |
|---|---|---|---|
| polling before a `Call` is made (mean) | allreduce 8 B, 8 ranks | 1.52, 1.39, 1.25 | 1.40, 1.44, 1.14 |
| one kernel call per tree level, up to 32 B | allreduce 8 B, 32 ranks | 4.36, 3.85, 3.23 | 2.25, 2.60, 2.45 |
| a line per pair, up to 8 ranks | allreduce 8 B, 8 ranks | 1.11, 1.51, 1.22, 1.21, 1.13, 1.20 | 1.01, 1.21, 1.16, 1.08, 1.07, 1.11 |
| the engine's placement check in calls that never wait in it | allreduce 8 B, 2 ranks | 0.51, 0.52, 0.55 | 0.23, 0.29, 0.30 |
| | the same, 8 ranks | 1.46, 1.17, 1.31 | 1.20, 0.89, 1.05 |
| in the slots of a crowded node, merging per 8 ranks first | allreduce 8 B, 256 ranks | 58, 65, 61, 57, 63, 62 | 55, 54, 56, 53, 48, 49 |
| | small halo, 256 ranks | 206, 215, 185, 206, 222, 207 | 202, 196, 188, 219, 179, 223 |
| slices from 64 B instead of 512 B | allreduce 1 KiB, 32 ranks | 8.6, 9.0 | 7.5, 7.8 |
| prefetching the next member's tile | reduce-scatter 32 KiB, 32 ranks | 947, 1,040 | 842, 879 |
| reducing in the output buffer | allreduce 1 MiB, 2 ranks | 228, 285, 194 | 220, 158, 215 |
| one slice per round | allreduce 1 MiB, 32 ranks | 805, 900, 876 | 850, 721, 768 |
| | reduce-scatter 32 KiB, 32 ranks | 776, 744, 729 | 613, 567, 656 |
| pairs in the stream instead of messages | alltoall 32 KiB, 32 ranks | 803, 816, 840 | 653, 597, 785 |
| the same (not used) | alltoall 256 KiB, 32 ranks | 11,254, 11,012, 12,545 | 13,675, 12,770, 13,617 |
| a binary tree for long scans by messages (one run) | persistent scan 1 MiB, 32 ranks | 14,267 | 1,776 |
| | scan 1 MiB, 24 ranks on 6 virtual nodes | 7,762 | 4,792 |

These were measured in consecutive runs, not alternately:

| Change | Case | Without | With |
|---|---|---|---|
| reading each record as it appears | gather 32 KiB, 32 ranks | 134, 129, 144 | 47, 44, 43 |
| woken members help to wake the others | nonblocking allreduce 8 B, 1,024 ranks | 36,859, 16,372 | 482, 646 |
| rings of 128 MiB in all instead of 32 | broadcast 1 MiB, 1,024 ranks | 98,324 | 26,499 |
| slices for short parts | reduce-scatter 8 B, 1,024 ranks | 7,875 | 1,624 |

**Wrong guesses.** I expected a long cycle through the ring to be free. But with a rotating root the first 1 KiB broadcasts took 200 µs
instead of 2, probably because 31 readers that fault on the same fresh pages take turns on their locks. Payloads now cycle through
few pages, which their writer populates in blocks. And when one member woke 1,023 sleepers, the first were asleep again before the
last was awake, so the job never left that state.

**No gain, removed:** publishing the next segment before reading the results (1,155, 1,281 against 1,129, 1,046); rings of 1 or 2 MiB;
non-temporal stores into the ring; tiles of 8 or 16 KiB; prefetching the next tile between two ranks; polling without `pause`, or ten
times longer; a window of 1 or 4 transfers, or XOR pairs, in the alltoall by messages. A cycle of 8 payloads instead of 4 may
gain 10% for 1 MiB (783, 777, 859 against 912, 946, 835), but touches twice the pages. `MPI_Scatterv` of 1 KiB among 256 ranks was nine
times slower with direct messages after the stream than through the tree, so it keeps the tree there.

## Results

"Before" is the library without the stream and without the point-to-point and placement changes made at the same time, which
account for much of the gain at 2 ranks. Means of three alternating runs:

| Case | Before | After | Best peer | Ratio | Target |
|---|---|---|---|---|---|
| allreduce 8 B, 8 ranks | 1.40, 1.37, 1.19 | 1.08, 1.08, 1.06 | 1.59, 1.54, 1.47 Intel | 1.43 | 1.5 |
| allreduce 8 B, 32 ranks | 3.86, 2.90, 7.72 | 2.37, 2.48, 2.00 | 3.18, 3.40, 3.38 MPICH | 1.43 | 2 |
| allreduce 1 MiB, 32 ranks | 976, 1,051, 1,012 | 959, 862, 811 | 805, 1,054, 753 Intel | 0.93 | 1.5 |
| broadcast 1 MiB, 32 ranks | 271, 272, 241 | 406, 265, 245 | 362, 481, 421 Intel | 1.6 | 1.5 |

With 256 ranks the 8-byte allreduce took 81 and 67 before, and Open MPI 242 and 223. The 48 to 56 of the table above, about 4.3
times Open MPI's speed, are from a later run without it.

The first three miss their targets. At the rooflines above their ratios would be 1.7, 2.07 and 1.1, with no instruction of a library.

The sweep has every collective from 0 B to 32 KiB per block, the five with one block up to 1 MiB, and the nonblocking and persistent
forms at 8 B and 32 KiB. Each case ran once for 5 to 20 ms, so single ratios are rough. The peer is the best of Intel MPI, Open MPI and
MPICH. At 256 ranks it is Open MPI, for 32 blocking cases, measured before the last three changes.

| Ranks | Cases | Geometric mean before | After | Slower than the peer before | After |
|---|---|---|---|---|---|
| 2 | 176 | 0.56 | 1.55 | 143 | 26 |
| 2, with data | 152 | 0.76 | 1.93 | 119 | 8 |
| 32 | 176 | 0.48 | 1.00 | 117 | 79 |
| 32, with data | 152 | 0.72 | 1.21 | 93 | 57 |
| 256 | 32 | 2.64 | 3.67 | 4 | 4 |

Calls without data took up to 100 times a peer's time before. They now take 0.03 to 0.5 µs, and the v forms at 32 ranks up to 3; a peer
returns in 0.03 to 0.4 and checks nothing. The worst ten with data at 32 ranks:

| Before | Ratio | After | Ratio |
|---|---|---|---|
| exscan 8 B | 0.07 | broadcast 1 KiB | 0.03 |
| scan 8 B | 0.07 | persistent exscan 8 B | 0.16 |
| persistent exscan 32 KiB | 0.12 | persistent scan 8 B | 0.18 |
| scan 32 KiB | 0.13 | alltoallv 32 KiB | 0.33 |
| persistent exscan 8 B | 0.14 | persistent scatterv 8 B | 0.38 |
| scan 1 KiB | 0.14 | persistent gatherv 8 B | 0.39 |
| persistent scan 8 B | 0.15 | scatter 32 KiB | 0.39 |
| exscan 1 KiB | 0.16 | alltoallw 32 KiB | 0.41 |
| exscan 32 KiB | 0.16 | neighbourhood alltoallv 8 B | 0.45 |
| persistent scan 32 KiB | 0.16 | neighbourhood allgather 32 KiB | 0.45 |

The broadcast is the first case that touches the rings, and in so short a run it seems to time their page faults; in a longer one it took 2.3 µs
against Intel MPI's 10.3. All the others use messages.

With buffers of 16 MiB (one run, before the slices passed one per round), the ratios of eleven collectives were 0.75 to 1.8 at 2 ranks. At
32 ranks they were 0.85 to 1.2, except scatter (0.45), alltoall (0.60), reduce (0.65) and reduce-scatter (0.72).

With 64 MiB (for the allgather, in all), in ms: medians and ranges of three alternating runs. The peer is the best of the same three.

| Case | Libra | Best peer | Ratio |
|---|---|---|---|
| broadcast, 2 ranks | 14.9 (14.3 to 23.8) | 20.3 (15.9 to 24.4) Open MPI | 1.36 |
| reduce, 2 ranks | 20.2 (18.5 to 22.0) | 26.5 (25.4 to 37.4) Intel | 1.31 |
| allreduce, 2 ranks | 26.5 (25.2 to 30.0) | 39.0 (37.5 to 48.4) Intel | 1.47 |
| allgather, 2 ranks | 18.3 (16.6 to 22.5) | 23.4 (21.9 to 30.8) MPICH | 1.27 |
| broadcast, 8 ranks | 30.3 (28.7 to 31.0) | 45.0 (43.8 to 57.9) Intel | 1.49 |
| reduce, 8 ranks | 44.2 (38.4 to 51.8) | 38.9 (36.3 to 40.7) Intel | 0.88 |
| allreduce, 8 ranks | 66.7 (56.7 to 68.2) | 84.3 (83.8 to 85.7) Intel | 1.26 |
| allgather, 8 ranks | 29.8 (27.2 to 30.3) | 32.3 (31.9 to 33.7) Intel | 1.08 |

At 1,024 ranks Open MPI gave no result within the 25 s allowed. One run each, before and after: allreduce 8 B 522 and 516, 32 KiB 7,150 and
2,622; broadcast 8 B 510 and 139, 32 KiB 1,419 and 2,068; reduce 381 and 153; gather 459 and 161; scatter 391 and 592; allgather 1,291 and
1,610; reduce-scatter 3,130 and 1,358. The three that are slower read fresh pages of many rings; whether that is all was not tested.
