# The stage of a collective inside a node

## Problem

The first version used the point-to-point engine inside a node too. Under callgrind, with 32 engines in one process, an
8-byte allreduce executed about 20,000 instructions per rank for its 10 sends and 10 receives. At 8 ranks it took twice as
long as Open MPI's. The guess that two wide exchanges would beat five narrow ones counted hops and ignored this work.

## Design

The members on a node share one slot each (`NodeExchange`), used by blocking calls only: those run one at a time on a
communicator, so a step counter is all the matching that they need. A slot carries the call's id, so a mismatch is still
an error. The deadlock detector gets the members that have not arrived, read from the slots when it asks, and each step
counts as activity; so a slot that is written but not yet read is never an edge.

The cost: a rank in the stage cannot see a message of a different kind of call, so that mismatch is reported as a deadlock.

## Measurements

Median microseconds per call, of three alternating runs, on a 32-core AMD EPYC virtual machine on which other jobs kept 7 to
22 cores busy. Ranks were not bound, except Open MPI's (5.0.11, with the flags that suit it best). The loop does not touch
its buffers between calls.

| 8-byte allreduce | 8 ranks | 16 ranks |
|---|---|---|
| Open MPI | 2.09, 1.98, 2.05 | 2.84, 2.91, 3.19 |
| messages | 3.87, 3.86, 4.28 | 4.34, 5.33, 3.76 |
| slots, every member combines | 1.39, 1.26, 1.35 | 1.67, 1.76, 1.76 |
| the same, with the pool inlined and the kernel selected once (**used**) | 1.22, 1.45, 1.30 | 1.58, 1.57, 1.52 |
| the same, but the leader combines and publishes | 1.37, 1.48, 1.55 | 2.49, 1.80, 1.64 |

| 16 ranks | allreduce 32 KiB | allreduce 1 MiB | broadcast 1 MiB |
|---|---|---|---|
| Open MPI | 38, 35, 40 | 594, 555, 553 | 348, 323, 285 |
| messages | 31, 32, 28 | 673, 665, 636 | 364, 287, 249 |
| shared buffers, combined in place (**used**) | 24, 20, 20 | 528, 479, 460 | 118, 96, 105 |
| combined in private memory | 18, 17, 20 | 472, 443, 459 | unchanged |
| inputs written with non-temporal stores | 22, 23, 23 | 484, 471, 435 | 125, 97, 103 |
| both, and results with non-temporal stores | 19, 21, 23 | 446, 475, 446 | 81, 106, 104 |

The last three gain at most about 10%, which is close to the spread between runs, so the simplest is used. They should be
tried again on an idle host with 32 ranks.

With 256 ranks on the fully loaded machine, the 8-byte allreduce took 1,877, 1,320 and 2,020 us when the last arrival
combines, and 3,895, 2,406 and 2,677 us with messages. Only the ratio means anything there. No idle machine was available
for 32 or 256 ranks, so the limit of 32 combiners is an estimate, as are the size thresholds of the message algorithms.

The buffers and the reading of all slots by every member have since been replaced; see `node-stream.md`. The slots remain for
communicators across nodes and for nodes with more ranks than cores.

## Long reductions: passing the buffer on

**Problem.** On a 32-core Zen 3 virtual machine (512 KiB of L2 per core, four complexes of 5 to 11 cores), a 1 MiB allreduce on 32
ranks took 1,620 µs and Intel MPI's 1,120. The stream (`node-stream.md`) had been tuned on Zen 5, where `memcpy` replaces lines
without fetching them. All figures below are µs per call on idle Zen 3 machines; nothing here was timed on Zen 5 or on Intel processors.

### Roofline

- **Transfers.** Each element needs 31 transfers between cores in any schedule, so a rank writes 1 MiB and reads 1 MiB. About three
  quarters of that, 24 MiB in all, crosses complexes. The results add 1 MiB of reads per rank, of which each complex fetches one copy.
  Reducing within a complex first would avoid most crossings, but the fixed tree needs consecutive ranks there, and the host moves the cores.
- **Cost per rank.** Reading and adding 1 MiB takes 210, and reading the results 125.
  Writing 1 MiB takes 90 into lines that the core owns and **550** into lines that another core has read. The sum with owned lines is
  425 on average; most of the rest of a call is waiting for the slowest ranks, presumably those of the fullest complex.
- **Footprint.** 2 MiB of vectors per rank, so 22 MiB in the fullest complex, whose L3 has 32. From 2 MiB per vector the memory is the limit.
- **Synchronisations.** 32 rounds of under 1 µs each, which matter only for slices of a few KiB.

### Schedules without a library

32 bound processes, 1 MiB, median of 11 batches of 20 calls, two runs. In a third the host took cores away: every row was slower, and
the rows that pass the buffer on were among the fastest again. The parts are means over the ranks in the first run.

| Schedule | Time | Writing, reducing, reading results, waiting |
|---|---|---|
| rotation through 4 buffers of the writer, as in the stream | 1,614, 1,668 | 550, 211, 144, 684 |
| through 32 buffers | 1,666, 1,605 | 420, 275, 176, 687 |
| three rounds ahead | 1,502, 1,552 | 621, 258, 138, 425 |
| XOR pairs | 1,623, 1,733 | 550, 210, 137, 723 |
| each rank starts at another result | 1,685, 1,705 | 542, 209, 147, 1,004 |
| non-temporal stores to the output | 2,130, 2,181 | 528, 204, 373, 841 |
| non-temporal stores to the buffers | 1,064, 1,076 | 170, 242, 133, 495 |
| the same, all slices before the first read | 1,042, 1,044 | 307, 270, 136, 227 |
| recursive halving into the rank's own buffer | 1,590, 1,734 | 253, 512, 174, 579 |
| recursive halving in the partner's buffer | 1,234, 1,173 | 299, 247, 157, 451 |
| **rotation, writing into the buffer that was just read (used)** | 796, 912 | 91, 221, 126, 305 |
| the same with `prefetchw` | 793, 795 | 90, 218, 126, 304 |
| and with one loop that reads and writes | 759, 853 | 34, 255, 121, 279 |
| and with XOR pairs | 736, 794 | 32, 249, 120, 278 |

I expected the reader to need `prefetchw` to own the lines, but a plain read of a modified line evidently suffices. The last three
rows are within the spread, and would need new kernels or a power of two.

### Each change in the library

| Change | Case | Without | With |
|---|---|---|---|
| the relay | allreduce 1 MiB, 32 ranks | 1,580, 1,486, 1,606 | 1,142, 938, 738 |
| | the same, 8 ranks | 491, 562, 506 | 395, 394, 358 |
| | alltoall 32 KiB, 32 ranks | 1,469, 1,317, 1,307 | 598, 650, 549 |
| relay of slices from 2 KiB instead of 16 | allreduce 64 KiB, 32 ranks | 156, 124, 122 | 85, 61, 49 |
| | allreduce 256 KiB, 32 ranks | 536, 437, 414 | 221, 190, 171 |
| relay of blocks from 2 KiB instead of 8 | alltoall 4 KiB, 32 ranks | 199, 183, 182 | 80, 82, 76 |
| the measured kind of store for contiguous payloads | allreduce 32 KiB, 32 ranks | 81, 68, 60 | 57, 41, 41 |
| | alltoall 1 KiB, 32 ranks | 44, 42, 44 | 32, 28, 30 |
| | broadcast 1 MiB, 8 ranks | 345, 323, 338 | 166, 174, 152 |
| | scatter 4 KiB, 8 ranks | 6.8, 6.7, 7.3 | 3.8, 3.8, 3.8 |
| the same with more ranks than cores (not used) | allgather 4 KiB, 128 ranks, two runs | 435, 498 | 674, 914 |
| relay of blocks above 64 KiB, in segments (not used) | alltoall 256 KiB, 32 ranks | 19,933, 18,029, 20,210 | 15,364, 15,060, 15,289 |
| | the same, 3 ranks | 103, 99, 104 | 118, 118, 114 |

Long alltoalls keep their messages: an odd member count loses, and a nonblocking call would advance only while both ranks of a pair
are in MPI. At 1 KiB per slice or block the relay is level with the measured kind of store, within 30% either way.

**No gain:** slices of at most 8, 16 or 64 KiB instead of 32 (8 ranks, medians of six: 402, 369 and 350 against 353; on 32 ranks
within the noise). Non-temporal stores to the output gained 2 to 15% for a 16 MiB allreduce, which was not worth a threshold, and made a
32 KiB alltoall four times slower.

### Result

`mpiexec -n RANKS mpi_benchmark CASE --seconds 0.15`, medians of three alternating runs: before; after; Intel MPI.

| Case | 8 ranks | 24 ranks | 32 ranks | 128 ranks, without Intel MPI |
|---|---|---|---|---|
| allreduce 16 KiB | 11.5; 8.1; 11.9 | 25; 19; 23 | 35; 25; 25 | 159; 144 |
| allreduce 64 KiB | 37; 22; 27 | 89; 42; 62 | 114; 53; 65 | 439; 423 |
| allreduce 256 KiB | 146; 82; 96 | 319; 147; 192 | 423; 179; 234 | 1,693; 1,740 |
| allreduce 1 MiB | 573; 334; 367 | 1,244; 607; 667 | 1,686; 832; 1,019 | 10,072; 11,675 |
| allreduce 4 MiB | 2,766; 2,076; 3,331 | 7,765; 5,799; 7,903 | 10,751; 8,384; 10,931 | 45,009; 47,128 |
| allreduce 16 MiB | 15,214; 12,962; 16,039 | 36,160; 28,857; 39,694 | 46,876; 35,380; 48,238 | 190,757; 190,011 |
| reduce 1 MiB | 494; 290; 512 | 1,100; 526; 626 | 1,456; 735; 793 | 6,929; 7,060 |
| alltoall 32 KiB | 106; 50; 48 | 792; 333; 344 | 1,478; 690; 659 | 41,778; 43,015 |
| broadcast 1 MiB | 240; 121; 417 | 341; 189; 328 | 389; 289; 1,190 | 2,065; 1,870 |

128 ranks run the same algorithms as before, so that column shows the noise. Two ranks did not change. The 1 MiB allreduce is as fast
as the program without a library, and 1.1 to 1.2 times as fast as Intel MPI's; the target of 1.5 is missed.

With loops of 0.3 s on 32 ranks (medians of six, Libra and Intel MPI), the other gaps of the short sweep are small or absent on this
machine, and those calls were left alone: alltoallv 32 KiB 785 and 810, scatter 32 KiB 70 and 128, persistent scan 8 B 6.7 and 6.2,
persistent exscan 8 B 6.5 and 6.5, persistent scan 32 KiB 67 (54 to 82) and 83. The last took 58 (46 to 66) before, with the same algorithm.
