# Dense nodes and large jobs

**Problem.** With 128 ranks on each of 496 machines, an alltoall of 4 B had not finished after 100 s, a gatherv of 256 MiB took 24 s, and the incast ran at
15 MB/s. The target is 32,768 ranks on 256 nodes, with headroom to 131,072. Local figures are from four loaded cores and vary by up to a factor of two.

## Alltoall

Dense nodes had been divided into units of at most 1 MiB that all took part in radix-8 Bruck. Its steps grow with the ranks, and most cross the network:
about 4 times the node's data at 32,768 ranks. Above 256 B every pair of ranks had a message, 4 million per node.

| Option | Verdict |
|---|---|
| a transposition inside the node, then each rank with its counterparts | on paper: balanced, but 32,768 messages of 512 B per node |
| one leader per node, in slices of the blocks | on paper: at 32,768 ranks the slices have 1 B |
| one bundle per pair of nodes, always | on paper: 1,023 connections per node at 131,072 ranks |
| **lanes**: several leaders per node, each running Bruck among the nodes with a radix that follows its bytes | chosen |

`AlltoallTrafficTest` counts the result up to 131,072 ranks: at most two steps, messages of at least 8,000 B on average, and at most 62 peers per node for 4 B.
Milliseconds for 512 ranks, two runs:

| Nodes | Block | Before | Array of 512 KiB | 2 MiB | 4 MiB |
|---|---|---|---|---|---|
| 2 | 136 B | 108, 63 | 159, 101 | 137, 115 | 81, 83 |
| 4 | 136 B | 88, 109 | 101, 80 | 67, 64 | 83, 73 |
| 16 | 136 B | 90, 135 | 61, 81 | 61, 69 | 80, 95 |
| 2 | 1 KiB | 1,563, 1,370 | 828, 605 | 628, 528 | 666, 493 |
| 16 | 1 KiB | 502, 496 | 429, 532 | 350, 391 | 461, 508 |

My first version, with 512 KiB, was slower than the old one on two nodes: 256 members wrote 1.9 KiB each to 37 leaders, and took turns at their 32 KiB rings.
The array is now 16 KiB per member. With 8 ranks per node, bundles still won at 512 B (52 against 88 ms on 256 ranks), and lost at 8 KiB (940 against 617).

## The incast

On 16 real machines with 128 ranks each, 64 KiB from every rank took 1.7 to 2.0 s, against 0.22 to 0.35 s for plain TCP. At 6 ms per round trip it reproduced
locally, with 250 KiB in flight. The first senders had been granted three times their message, which left a window of 1 MiB, and read-ahead used a third of that.

| Change, in turn; 6 ms per round trip, later rounds, ms | 511 x 64 KiB | 255 x 8 x 64 KiB |
|---|---|---|
| before | 835 | 3,468 |
| an incast recalls idle grants, its window takes what they leave, and read-ahead most of the window | 189 to 251 | |
| read-ahead takes whole queues once the program reads queue by queue | 195 | 1,259 |
| an unread short message does not keep a grant | 190 | 600 |

- The second row changed nothing for senders of several messages (2.3 against 2.5 s for 63 x 16): read-ahead filled the window with the first message of each
  of the next 64 senders, and left the sender that was being read a sixteenth.
- In half of the runs the recall did nothing. The ranks of the receiver's node had sent the next barrier's message, and so did not count as idle.
- With the whole free budget as the window, the memory test reached 15.1 of its 16 MiB. The window takes three quarters.
- That was not enough. With 39 senders on direct links the test took up to 16.2 MiB in one of a dozen runs, against 14.4 before. The large window now applies only after pulls have
  emptied a queue, and not if a sender has a direct link or is about to get one. That still left 15.6 MiB; with the minimal window beside direct links it is 12.5 to 13.7 MiB.
  The tables were measured before that change.
- A stencil's neighbours also look idle during an incast, and no allowance grows until it ends. So that recall leaves 32 KiB.

The bound of 16 MiB caps the rate at about 4 MiB per round trip. A rank-ordered incast also reads one connection at a time, each from its slow start.

## Gatherv and scatterv

With the window of 1,024 transfers they took 0.43 to 0.57 s and 0.31 to 0.49 s on those machines. I had planned leaders that collect each node's blocks, and did not build them:
a cheaper change addresses the same two costs. The root now posts 256 transfers at a time, so that clearances share packets, and 16 nodes take turns.

## On real machines

16 machines with 8 cores and 128 ranks each. Seconds for the first and the second call, in two alternating runs; plain TCP moved 128 MiB in 0.22 to 0.27 s inwards and 0.16 to 0.22 s outwards.

| Case | Before | After |
|---|---|---|
| incast of 128 MiB | 1.39, 1.12; 1.36, 1.28 | 0.49, 0.66; 0.59, 0.55 |
| gatherv of 128 MiB | 0.50, 0.33; 0.30, 0.32 | 0.25, 0.24; 0.30, 0.24 |
| scatterv of 128 MiB | 0.45, 0.25; 0.49, 0.28 | 0.29, 0.17; 0.34, 0.19 |
| alltoall of 4 B | 0.17, 0.09; 0.16, 0.09 | 0.05, 0.05; 0.04, 0.03 |
| alltoall of 136 B | 0.76, 0.42; 0.79, 0.77 | 0.47, 0.21; 0.44, 0.23 |

The incast is still 2.4 times plain TCP, which read 15 connections at once. Here a node's 8 MiB exceed the window, so it reads one.

## Work that grew with the ranks

| At 131,072 ranks | Before | After |
|---|---|---|
| the plan of a long reduction, per rank | 270 to 340 ms | 0.8 ms, since groups that are divided alike share their slices |
| its count of partial results | 16 to 27 ms | 0.7 ms; 17 to 19 on a reordered grid |
| written tables of peers, per rank | 640 KiB | the pages in use |

**The crash of all ranks.** Polls and their answers carried a `std::set` of the failed ranks. With a bitmap of runs of equal words, node 0's agent took 0.12 s instead
of 0.62 s on 2,048 ranks, as much as for one crash. A list of ranges would take up to 350 KB where crashes and error exits alternate; the bitmap takes at most 24 KB.
A simulated job of 131,072 ranks on 1,024 nodes restarted on the same hosts, in 10 s of processor time for all agents together.

**Idle links.** A node sent two heartbeats a second over every link that it had ever used, so one gather left the root's node with 4,000 packets a second
at 1,024 nodes. A data link now needs none after 20 s without use. After an alltoall on 64 nodes the job fell from 16,400 to 2,300 segments a second. Its connection stays open, at the cost of a descriptor.

## Not changed

- **The constructors.** Their seconds on one-core machines are 128 ranks taking turns at 20 ms each. With 16 ranks per core, split and reorder took 44 to 70 ms on 2,048 ranks.
  At 131,072 ranks the mapping and its group take 18 to 28 ms per rank. A faster lookup of nodes in `create_plan` gained nothing (5.7 against 6.2 ms, beside other load). Computing them once per node would help only hosts with far too few cores.
- **`reordered_sum`.** P2 fixes the tree over the ranks, so a tile forwards at least one partial result per row: 32 to 124 per group at 131,072 ranks. Fewer would need other bits. A busy host hid the ratio on 900 ranks (0.5 to 1.2 times an integer sum).
- **First allowances.** No fixed allowance for each of 131,072 senders fits 16 MiB. Only a pair's first message above 64 B notices, by one round trip.
- **Page tables** take 8 KiB per pair of ranks on a node that have exchanged large messages, 1 MiB per rank at 128. Adjacent rings would halve that at best, since the blocks need the other half.
- A checkpoint's commit record lists every shard on every node.
