# Gathers and incasts on 500 machines

**Problem.** On 500 one-core machines with 8 ranks each, 256 MiB reached rank 0 in 5.0 to 6.0 s as an incast and in 4.0 to 4.7 s as a gatherv, where plain TCP took 1.9 to 2.7 s.
With 128 ranks each the gatherv took 9.2 to 12.1 s. Plain TCP with 8 hosts at a time, which is Libra's window, took 2.2 to 2.4 s, so the window was not the cause.
The root's one core also runs its network, which costs it time per packet.

**Method.** One network namespace per node, 3 ms per round trip, and a forwarder on the root's core that spends 4 ns per byte and 100 µs per packet and logs each packet.
These costs are a guess that gives about the real floor per byte. The model showed 1.6 to 1.9 times the floor with 96 nodes, against 2.2 to 2.8 on the 500 machines.
The other 95 nodes shared three loaded cores, so differences below 10% mean nothing.

| Change, in turn; later calls, s | Incast | Gatherv | Scatterv |
|---|---|---|---|
| plain TCP | 0.48 | 0.48 | 0.51 |
| before | 0.72 to 0.86 | 0.93 to 0.95 | 0.65 to 0.96 |
| no heartbeats, bundles, pulls in batches (measured together) | 0.67 to 0.74 | 0.81 to 0.83 | 0.46 to 0.69 |
| overflow ranges of 256 KiB, longer writes to one node | 0.76 to 1.03 | 0.81 to 1.01 | 0.53 to 0.79 |
| collectives wait for the window | | 0.68 to 0.85 | |
| 24 nodes of 64 ranks and 4 KiB blocks: before; with bundles | | 0.20 to 0.24; 0.15 to 0.17 | 0.15 to 0.22; 0.12 to 0.13 |

## Heartbeats

Every data link in use had two heartbeats a second in each direction. By count that is 4,000 packets a second at the root of 500 nodes, 40% of its core at the model's cost, and
it explains why a sum took 47 ms after the gathers and 35 ms before them. In the model, with a fifth of the nodes, the first three changes cut the root's packets from 61,500 to 47,000.

- *A limit on the root's heartbeats* fails, because the other end has few links, sends its own, and is answered.
- *No heartbeats at all* leaves a cut of one link to the report of a blockage, 9 s later than now.
- **Chosen.** Above 64 nodes a data link gets heartbeats for 20 s after it has been blocked for 2 s. By the timers' values such a cut is reported about 3.5 s later than in a small job.
  A lost node is noticed by its overlay neighbours as before.

## Bundles

A block cost a rendezvous, which is four packets unless they happen to share writes, and state for one more peer at the root. Blocks of 2 to 128 KiB now pass their node's first rank
in bundles of 512 KiB, which the root receives in place if they are adjacent in its buffer.

## Clearances

**I expected the bundles to bring the gatherv to the floor, and they gained 13%.** The packet log showed why: with hundreds of posted receives the clearance window never has space again, and every
transfer advanced in the overflow, one fragment per round trip, at five packets per 64 KiB. Ranges of 256 KiB halved the packets of a range but not the time, since two ranges of one node were 300 ms apart
and each needed an acknowledgement frame of its own. The overflow exists so that a silent sender cannot stall the others, which a collective gains nothing from. Its receives now wait for the window, and use the overflow only after 250 ms without data.

## What remains

- A node still costs the root about 8 control packets beside 9 of data and their acknowledgements; the floor has 4. Half are acknowledgement frames after 200 ms, which the detection of a stalled connection needs.
- The sizes of a gatherv pass the tree first, and the measurement includes a barrier: 0.15 to 0.2 s of the model's 0.75.
- With 128 ranks per node, an incast in rank order reads one connection at a time, because a node's 8 MiB exceed the window. On 16 eight-core machines it took 2.0 to 2.3 s. Plain TCP took 1.7 to 2.3 s from one host at a time,
  1.0 s from two, and 0.8 to 1.2 s from all. Two at a time would have to hold the second node's 8 MiB beside the first's window, and the bound counts the rank's and the agent's peaks separately.
