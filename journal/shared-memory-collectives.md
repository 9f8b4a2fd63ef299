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
