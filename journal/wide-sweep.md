# The wide sweep: everything but the collectives

## Problem
Only the halo step and a few operations had been timed. The `sweep` and `fortran` suites now time the other features beside
the peers, so that the worst gap can be fixed first. All figures are from the 32-core virtual machine, as medians of three
alternating runs with loops of 10 or 20 ms unless stated. A ratio is the best peer's time over Libra's.

## Result
"Before" is the build from before this round of tuning, run in turn with the others. "After" includes the work on small messages,
copies and collectives that other entries describe.

| Slice | Peers | Cases | Geometric mean, before; after | Slower cases, before; after |
|---|---|---|---|---|
| 2 ranks, up to 32 KiB: modes, probes, completion, local calls, datatype construction | all four | 80 | 1.03; 1.15 | 34; 30 |
| threads; constructors on 32 ranks | Open MPI with UCX, Intel | 19 | 1.19; 1.05 | 8; 7 |
| 2 ranks: datatype transfers, packing, partitioned, 1 MiB, one case of 64 MiB | Open MPI, Intel | 39 | 1.45; 1.96 | 13; 5 |
| Fortran | Open MPI, Intel | 24 | 1.02; 1.84 | 13; 1 |
| all | | 162 | 1.14; 1.39 | 68; 43 |

| Worst ten before | Before | After | Worst ten after | Before | After |
|---|---|---|---|---|---|
| `type_indexed_block:10000` | 0.04 | 0.34 | `dims_create:4096` | 0.07 | 0.08 |
| `dims_create:4096` | 0.07 | 0.08 | `cart_create@32` (a) | 0.74 | 0.15 |
| `type_indexed:10000` | 0.23 | 0.66 | `comm_split@32` (a) | 1.98 | 0.21 |
| `threads:8:2` | 0.25 | 0.92 | `pingpong:0` (b) | 2.41 | 0.26 |
| `type_struct:10000` | 0.28 | 0.65 | `comm_dup@32` (a) | 2.90 | 0.26 |
| `type_subarray:4` | 0.30 | 0.97 | `comm_create@32` (a) | 1.84 | 0.30 |
| `type_subarray:10000` | 0.30 | 0.97 | `type_indexed_block:10000` | 0.04 | 0.34 |
| `groups@32` | 0.31 | 0.39 | `groups@32` | 0.31 | 0.39 |
| `type_indexed_block:4` | 0.32 | 0.65 | `pingpong:1048576` (b) | 0.99 | 0.50 |
| `type_vector:4` | 0.33 | 0.56 | `f08:halo:small@32` (b) | 0.49 | 0.55 |

(a) Two of the three runs were ten times slower than the third. Eight more alternating runs gave, before and after, 9.4 and 7.3 µs
for `comm_dup` as a job's last case, 25 and 13 for `comm_split`, 18 and 12 for `comm_create`, 43 and 17 for `cart_create`. The
cause of the slow runs was not found; the peers and the old build have such runs too.
(b) The first case of its job. With loops this short it includes the start of the job: `pingpong:0` took 1.67 µs, the next cases
0.43, and those after about 80 ms 0.2. `isend:1048576`, the next case after `pingpong:1048576`, had the ratio 1.48.

Larger jobs:

| Case | Libra | Peer |
|---|---|---|
| 12 constructors on 256 ranks, one run | 0.2 to 2.0 ms | 1.7 to 22 times as long (Open MPI, Intel) |
| start to exit, 32; 256; 1,024 ranks (two runs) | 56; 183; 630 ms | 482; 1,811; 7,759 ms (Intel) |
| PSS of an idle rank, 256 ranks | 0.33 MiB | 3.78 MiB (Intel) |

Constructors were not timed on 1,024 ranks.

## Changes, each by itself

### Waking the senders of an incast
The memory case had never been timed: 255 x 2,000 messages of 1 KiB did not arrive within 9 s. The receiver spent 90% of its time in
`futex`.
- **Wrong guess: the reply to each staged message wakes its sender.** A reply without a wake-up, while eight more messages were
  queued, left the profile as it was. After the real fix it changed 953–966 ms to 959–1,134. Removed.
- **The cause:** each poll that freed ring space woke every waiting sender, although one of them refills the ring's 32 KiB. A poll now
  wakes two, in cyclic order, and a receiver wakes the rest before it sleeps. With the discarded change still in, 200 messages each
  took 111–145 ms instead of 1,232–1,354. Without it, 2,000 take 0.96 s.
- That raised the receiver's growth from 15.4 to 15.9–16.5 MiB, because its replies reached every slot of a lane in each sender's
  mailbox. Packets without a message no longer count towards a lane: 14.7–15.0 MiB. About half is unexpected messages, and the rest
  is mapped rings, which belong to their receivers.

### Fortran sections
A send or receive that covers its section exactly now gets a derived datatype instead of a copy, which took one pass for a send
and three for a receive. In µs, before and after:

| 1 KiB, stride 2 | 32 KiB | 1 MiB | 1 MiB, rows of 64 | halo of sections, 32 ranks |
|---|---|---|---|---|
| 2.86; 1.74 | 55.9; 14.4 | 3,258; 249 | 764; 212 | 634; 171 |

Through `mpif.h` the compiler makes the copies, and all libraries are alike.

### The lock of MPI_THREAD_MULTIPLE
Each handover of the mutex cost a wake-up of the next thread. Contenders now spin first, and a waiting thread that gives up the lock
stays outside it while the holder tests its condition. The two were not measured apart. Half a round trip, before and after:

| Threads | 8 B | 32 KiB |
|---|---|---|
| 2 | 11.5; 2.6 µs | 25.1; 12.2 µs |
| 8 | 43.6; 19.2 µs | 92; 49 µs |

The lock still serializes the threads: eight take nine times as long as two, in UCX too.

### Datatype construction
Create, commit and free, in µs:

| Version | vector | subarray | indexed, 4 blocks | indexed, 10,000 | indexed_block, 10,000 |
|---|---|---|---|---|---|
| an intermediate type per dimension, bounds per block | 0.60 | 1.95 | 0.99 | 1,394 | 953 |
| one nest of loops, bounds in one pass | 0.42 | 0.69 | 0.71 | 865 | 70 |
| no list of parts for contiguous blocks, recycled objects | 0.34 | 0.57 | 0.51 | 475 | 110 |
| best peer | 0.19 | 0.55 | 0.35 | 312 | 38 |

The third row loses on equal blocks, whose separate path it removed. What remains in small types is `malloc` for the recorded
arguments and the signature. Long lists are copied to 64 bits, scaled, recorded and split into units, and the split is why they pack
1.7 to 2.2 times faster than in the peers.

### Smaller changes
| Change | Before | After |
|---|---|---|
| `MPI_Waitany` and `MPI_Testany` stop at the first complete request; 512 requests | 978; 1,068 µs | 331; 223 µs |
| `MPI_Bsend` reuses the last message's storage; 64 MiB | 66 ms | 19 ms |
| blocking constructors run as blocking collectives; `graph_create` and `cart_create` on 32 ranks | 32 (28–37); 60 (53–63) µs | 22 (22–43); 47 (47–61) µs |
| a strided list of ranks skips the sort; `groups@32` | 4.06 µs | 3.27 µs |

The first two rows include the other work on small messages and copies. The third was within the noise for the other constructors.
A grid on one node also skips the search for a layout; that is part of `cart_create` in note (a).

## Gaps that remain
- `MPI_Dims_create` takes 0.6 µs instead of 0.05, for a search that gives the most balanced factors. A program calls it once.
- Group operations take 3 µs instead of 1.3 on 32 ranks, and 125 instead of 40 on 256 (Open MPI: 4,505). Groups are ranges with an
  index in both directions, which makes each lookup O(1) and a group of the whole world O(1) in memory.
- An attribute's set, get and delete take 84 ns instead of 47, an idle `MPI_Iprobe` 40 instead of 28, and a cancelled receive 113
  instead of 75.
- A message to the rank itself passes through its mailbox: 1 MiB takes 96 µs instead of 74.

## The harness
The sweep used to time out, because a job had 120 s for all its cases. The limit is now per case, a collective's buffers take
512 MiB per job instead of 2 GiB, and a peer that is twice as slow as the best is not repeated. One library takes about a minute per
repeat, summed over slices; the whole suite was not run in one piece.
