# The step across machines

`halo_step` on 64 one-core real machines with 8 ranks each, beside `node_floor`. Their speed drifts by 20% within minutes, so only
large differences mean anything. Mean ms per step.

**The mapping.** Juno's faces first took 119 ms. The program sets `reorder` without stating its extents, and with equal faces the
best tile is 2x2x2, which sends the 512 KiB vertical faces off the node: 5 MB instead of 1.6 MB. A dimension that the default order
keeps inside a node now stays there: 56 ms.

**Each change, two runs:**

| Variant | Small faces | Juno's faces |
|---|---|---|
| all changes | 13.8, 12.3 | 45.7, 49.5 |
| without batching of the node's writes | 14.3, 17.9 | 44.8, 45.9 |
| without the countdown of messages | 12.9, 14.3 | 44.1, 47.2 |
| two exchanges of radix 8 instead of a tree stage and one exchange | 14.9, 13.4 | 52.1, 53.7 |
| without `process_vm_readv` | | 43.9, 49.6 |
| that, and CUBIC instead of BBR | 18.1, 12.8 | 48.5, 50.9 |
| floor | 8.1, 9.2 | 29.9, 39.3 |

Batching up to 4 MB instead of 256 KiB was slower for Juno's faces (64 against 61), since the network then starts late.

**Before and after, alternately, three runs:**

| Faces | `0bd5efb` | With these changes | Floor | Ratio to the floor |
|---|---|---|---|---|
| small | 15.3, 15.4, 15.4 | 13.8, 13.4, 13.5 | 9.4, 9.2, 9.4 | 1.44 |
| Juno | 49.2, 56.1, 54.1 | 57.7, 49.0, 54.0 | 36.2, 37.1, 36.6 | 1.48 |

So small faces gained 12%, and Juno's nothing measurable.

**Where the rest goes.** The core is idle half of the time, but a node's own work is in series with the network. Per step with small
faces the ranks take 0.8 ms and the data thread 0.6 ms, against 0.17 ms for the floor's one process. With Juno's faces the ranks take
5 to 7 ms, of which about a third is the program writing and checking its faces and a third the vertical faces, which the floor does
not move; the data thread takes 2.2 ms against 1.2. The slowest of 64 machines sets the step.

## A second pass

A second set of 64 one-core machines. Variants alternate, and a figure is the mean ms per step of one run. Two variants that were
identical by mistake differed by 2 ms in their medians of seven runs, which is the resolution for Juno's faces.

### Can anything go below the floor?

A scratch copy of the floor program, four interleaved rounds, mean (median):

| Juno's faces | Step | Sum alone | Step |
|---|---|---|---|
| BBR | 30.4 (28.1) | tree of 8, exchange of 8 | 8.0 (7.6) |
| CUBIC; Reno with 4 MiB buffers | 33.6 (27.7); 33.7 (28.4) | without quick acknowledgements | 7.8 (7.3) |
| BBR with 4 MiB buffers | 32.7 (28.2) | over UDP, so with no acknowledgements | 7.3 (7.0) |
| two streams per link: BBR; Reno | 29.3 (26.6); 29.1 (27.0) | two exchanges of 8 | 7.9 (7.6) |
| writes of 51,200 B | 30.2 (27.6) | tree of 16, exchange of 4 | 7.9 (7.0) |
| segments of 30,000 B instead of 60,000 | 34.8 (31.3) | one tree of 64 | 10.6 (8.4) |
| polling instead of sleeping | 38.3 (36.6) | two trees of 8 | 9.2 (8.6) |

No option gains more than 5 to 9%, and those two (a second stream, UDP) would each need a second reliability protocol. Polling costs
8 ms, although the core is idle otherwise: processor time that a guest uses is missing from its network. So processor time is what
Libra has to save. io_uring was not built: the data thread has about 45 wake-ups per step, one per segment, and none with more than
a few system calls to batch.

### The roofline

Per step with Juno's faces, on the median machine and in parentheses the slowest:

| Consumer | Processor time, ms |
|---|---|
| the network below TCP, which the floor pays too | about 11.5 |
| the program, writing and checking its faces | 1.7 |
| all 8 ranks: the above, two copies of 8 MiB of vertical faces, one of 3.2 MiB of others, 50 context switches | 5.3 (10) |
| the data thread: 1.3 in the socket calls, 0.3 checksums, 0.45 copies | 2.3 (3.5) |

Removing parts of the step, five runs each:

| Step | Runs | Median |
|---|---|---|
| floor | 34.1, 42.8, 34.8, 48.4, 36.3 | 36.3 |
| floor that also writes, copies once and checks the faces of 8 ranks | 36.4, 49.5, 47.8, 47.3, 39.9 | 47.3 |
| Libra, 8 B vertical faces | 40.9, 46.1, 47.8, 39.9, 41.0 | 41.0 |
| Libra, all faces | 60.3, 60.5, 61.2, 63.9, 67.2 | 61.2 |
| Libra, 8 B horizontal faces | 27.6, 26.3, 29.5, 25.8, 32.4 | 27.6 |
| Libra, all faces 8 B | 13.3, 13.9, 15.2, 14.3, 14.1 | 14.1 |

With the same bytes as the floor, Libra is 1.13 times the floor. The rest is the vertical faces, which never leave the node and which
the floor does not have. They take 3 ms of processor time on the median machine and add 13 to 20 ms to the step, because each step
waits for whichever of 64 machines has the busiest memory system at that moment. In four further rounds the floor with that work was
1.01 to 1.17 times the floor without it; it needs one address space and one copy, which separate processes do not have.

With small faces, a rank's turn takes 35 to 50 µs where a warm one takes 10 to 15: each follows a sleep of milliseconds, after which
the caches and the TLB are cold. There are 16 such turns and the data thread's 0.45 ms per step, all in series with the network.

**Reductions in the agents** cannot gain much. An 8-byte allreduce took 9.0 ms with 8 ranks per machine and 7.9 ms with one, against
7.3 to 8.0 for the floor's sum. With one rank the path has all the hand-overs between agent and rank that the agents would save, and
is at the floor; the other 1.1 ms is the turns of the other ranks, which must run anyway. It was not built. Neither was writing from
the mailbox without a copy, whose bound is 0.2 ms.

### Each attack

Juno's faces; medians of five to seven runs, each against its own reference:

| Change | Without | With | Kept |
|---|---|---|---|
| a 100 µs scheduler slice for the data thread | 52.7 | 52.4 | no |
| `SCHED_FIFO` for the data thread, three runs | 52.7 | 49.7, with twice the thread's processor time | no |
| no batching of large packets, three runs | 52.7 | 51.0 | no |
| ranks at nice 5, with `SCHED_BATCH` and no batching of large packets, three rounds | 53.4, 54.9, 55.2 | 52.6, 51.7, 52.6 | nice only |
| two copies instead of `process_vm_readv` | 52.4 | 51.5, and 1 ms less processor time | yes (`copies.md`) |
| huge pages for the program's buffers | 52.4 | 53.0 | no |
| non-temporal stores at the receiver; always and never at the sender | 61.3 | 56.9; 59.6 and 54.8, all within that round's noise | no |
| postponing large local copies until every rank has sent its other faces | 61.3 | 57.6, with 0.9 ms more processor time; no gain in two later rounds | no |
| waking a rank for a large message before its last one arrives | 55.2 | 55.6 | no |
| small faces: `SCHED_BATCH` for ranks, two rounds | 14.1, 14.7 | 13.6, 14.2; no gain with nice | no |
| small faces: batching for up to 4 ms instead of 1 | 13.5 | 14.1 | no |

I expected the order of the work to matter, since a trace of context switches showed the data thread waiting up to 10 ms for the core
while the ranks took their turns. Starting the network early gains only about 5% in this benchmark. It gains more in a program that
computes: `coastal_model` with Juno's blocks took

| Ranks | Runs |
|---|---|
| as before | 135.9, 128.7, 146.7; in another round 148.3, 145.3, 148.7, 138.6, 134.5 |
| `SCHED_BATCH` | 133.3, 138.4, 157.1 |
| **nice 5** | 121.0, 122.7, 114.5 |
| nice 5 and `SCHED_BATCH` | 119.5, 121.3, 125.7 |
| that, and no batching of large packets | 119.8, 133.9, 127.7; in the other round 124.2, 124.8, 124.8, 123.2, 132.1 |

With nice 10 the small step was slower (15.3 against 14.7), because the data thread then returns before the batch is complete.

### Machines with 8 cores

On 16 of them the floor's best sum is one exchange among all (6.8 ms per small step, against 8.3 for two exchanges of 4 and 9.3 for a
tree). Libra's small step went from 21.0, 17.5, 16.2, 15.9 to 14.4, 14.1, 14.0, 10.6 with it, so the top exchange now has up to 16
nodes. Two exchanges of 8 on the 64 one-core machines remain no better than a tree and one exchange (16.1 against 17.6 in a noisy
round, with 22 packets per node instead of 7). `rank-sockets.md` has the larger gain on those machines.

### 512 machines

The floor's best sum there is a tree stage and two exchanges (17.6, 15.2, 16.2 ms per small step, against 19.7, 16.7, 17.7 for two tree
stages and one exchange). Libra's small step went from 25.6, 24.6, 23.1 to 22.2, 21.0, 20.6 with it, so above 64 nodes the top two levels
are exchanges. Juno's faces then took 69.6, 65.4, 68.7 against the floor's 46.9, 52.0, 43.2; the same ratio as on 64 machines.

### The result

At 3c9001d, on new machines, in turn:

| Machines | Faces | Libra | Floor, best schedule | MPICH |
|---|---|---|---|---|
| 16 x 8 cores | small | 9.0, 7.5, 5.9 | 8.6, 6.9, 5.0 | 13.8, 12.0, 11.6 |
| | Juno | 19.6, 19.4, 24.0 | 30.0, 18.3, 22.2 | 33.5, 26.1, 27.6 |
| 64 x 1 core | small | 12.2, 11.1, 12.7 | 9.5, 9.2, 9.3 | 50.0, 58.2, 58.2 |
| | Juno | 50.8, 49.9, 55.4 | 38.5, 33.6, 34.6 | 89.7, 90.1; two more runs hit the time limit of the script |

The targets on 8-core machines are met. On one-core machines 1.2 times the floor is missed for the reasons of the roofline above, and so are 6 and
2.7 times MPICH's speed (4.8 and 1.8); on these machines the floor itself is only 6.3 and 2.6 times as fast as MPICH.

p99 over the mean, as the median of the same runs. The slow steps of the floor show that they come from the machines and their network:

| Machines | Small faces: Libra; floor | Juno's faces: Libra; floor |
|---|---|---|
| 16 x 8 cores | 1.8; 2.1 | 1.7; 1.7 |
| 64 x 1 core | 2.1; 3.0 | 1.8; 1.8 |
| 512 x 1 core | 2.0; 2.0 | 2.5; 1.9 |
