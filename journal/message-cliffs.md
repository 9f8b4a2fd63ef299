# The message path against its targets

The peer is Open MPI 5.0.11, over TCP unless the case has one node. "Delay" is 1 ms per round trip. Local figures are from four loaded cores.

## Cliffs found at a tenth and ten times each size and count

**Bursts after a long computation.** A burst's short messages share writes, but not once the links' thread had taken over, which it does after 0.1 to 0.2 s of computation, and did after 0.5 ms of sends without a poll.
So no model with long steps ever got shared writes, and no benchmark showed it, since all have short steps. The thread now only flushes for a program that has polled recently, and leaves the sockets when the program sends.

| ms per exchange, 3 nodes | Before | After | Open MPI |
|---|---|---|---|
| 600 x 1 KiB after 300 ms of work | 8.8 to 9.5 | 1.3 to 1.8 | 5.7 to 6.1 |
| 10,000 x 512 B | 61 to 82 | 13 to 15 | 95 to 97 |
| 12 x 51,200 B after 300 ms of work | 0.75 to 4.1 | 0.70 to 0.85 | 0.49 to 0.60 |

**A send that overlaps computation, after a phase of exchanges.** The progress thread's delay had then grown to 200 ms, and 4 MiB took 46 ms of the sender's 50. A receiver without any arrival for 0.1 ms (1 ms for another node) now wakes the
threads of the senders that owe it data: 0.5 to 2.6 ms. A time slice of 0.6 ms for that thread, so that it preempts its rank, gained nothing (0.4 to 1.7 against 0.35 to 0.5 ms on four cores).

**Unexpected faces** cost page faults, because the heap was trimmed in every step. All early packets now share one pool, whose idle blocks are freed when another size is needed, so it does not raise the peak: 4.6 to 5.8 ms instead of 6.9 to 9.1.
One read per poll, a read window of 256 KiB and writes of 1 MiB changed nothing measurable. AVX-512 hashes at 58 GB/s instead of 47, which would save 2% of a 1 MiB exchange; it was not built.

**Long queues with delay**, 31 senders of 2,560 B. The first senders kept the budget and left a window of 1 MiB, of which read-ahead used a third and a demand half.

| ms | Before | Most of the window to the sources in use | An incast from 9 senders of long queues | Open MPI |
|---|---|---|---|---|
| 200 each, rank by rank | 116 to 161 | 120, 142 | 86 to 110 | 53 to 79 |
| 2,000 each, rank by rank | 751 to 936 | 623, 771 | 525 to 655 | 348 to 668 |
| 2,000 each, in turn | 1,093, 1,133 | 839, 862 | | 424, 573 |

One run of 20,000 x 256 B in turn with delay exceeded its limit of 10 s beside other load. Four later runs took 2.0 to 2.4 s per round.

**Gathers that run ahead** kept an allowance of three blocks: 13,600 B with delay took 590 to 930 µs per call, and now 460 to 560 (Open MPI: 350).

**Not changed.** Back-to-back scans of up to 13,600 B take a round trip each, 1 ms against 0.05 to 0.4, because the top level is an exchange. Back-to-back gathervs of 104 B take twice Open MPI's time, with two messages per call.
Blocking receives of 100 x 512,000 B take 1.4 times its time.

## The targets

Rows are from an idle 32-core machine, in ms: three runs before, and two after, since the host was busy during a third (vCPUs waited for 844 s). Peers ran beside the latter.
Real machines are those of `large-gathers.md`, **measured before its changes** unless marked. A ratio is Libra's time over the reference's.

| Row or target | Before | After | Reference | Ratio | What stands in the way |
|---|---|---|---|---|---|
| `incast 256 2000 ordered` | 69 to 76 | 94, 83 | 94, 91 | 1.0 | |
| with delay | 204 to 223 | 233, 238 | 118, 130 | **1.9** | the window holds 4 senders, all on one node and one connection; the peer buffers all 63. By reading |
| `incast 32768 1 ordered` | 9.9 to 12.5 | 12.5, 13.7 | 8.6, 7.3 | **1.6** | a first message needs a notice and a pull, and both wake a sleeping rank; not profiled |
| with delay | 21 to 26 | 25, 24 | 28, 33 | 0.8 | |
| `runs_ahead`; with delay | 12 to 23; 56 to 69 | 17, 11; 52, 51 | 44, 56; 51, 58 | 0.3; 0.9 | |
| `many_fields`, blocking; with delay | 6.5 to 7.3; 20 to 21 | 4.6, 4.3; 18.5, 21.4 | 5.1, 4.8; 18.7, 18.5 | 0.9; 1.07 | |
| `bcastlast:8`, µs; with delay | 6.6 to 9.7; 1.3 | 0.8; 1.1, 1.5 | 12.5; 6.0, 9.0 | 0.1; 0.2 | |
| a receive while the sender computes | 2.2 to 2.5 | 3.6, 2.2 | 1.3 with cross-memory attach, 101 without | **2.3** | two copies, and a thread that has to get a core. On four cores both took 0.7 to 1.7 |
| the same after a phase of exchanges | 6 to 36 | 2.0, 1.9 | 0.34; 51 | **5.7** | the same |
| `testall`; `waitsome` of 200,000 | 295 to 1,136; 234 to 406 | 876, 902; 231, 188 | over 17,000 | 0.05 | |
| `alltoall:136`, 512 ranks | 28 to 30 | 28, 31 | 26, 24 | 1.20 | |
| faces of 1 MiB + 8 B; with delay | 1.31 to 1.43; 10 to 11 | 1.30, 1.64; 9.7, 10.1 | 1.08, 1.39; 9.1, 10.3 | 1.19; 1.0 | checksums are 9% of the profile, and the copy from the read window 3% |
| short steps beside a busy process, one node | 1.6 to 1.8 | 1.8, 1.8 | 16 | 0.1 | not comparable: without the busy process they took 1.3 to 1.5 and 12, so the unbound ranks probably shared cores |
| `steps_during_save`, µs | 299 to 540 | 287, 419 | 80 before the save | **4.4** | not a message cost: the save needs the cores |
| `reordered_sum`, 900 ranks, 1,000 elements | 4.5 to 5.4 | 4.9, 4.7 | 4.5, 4.3 for integers | 1.08 | |
| `tiles`; `output`, 24 ranks, µs | 117 to 133; 117 to 215 | 109, 109; 105, 146 | 121, 134; 371, 403 | 0.85; 0.3 | |
| the same on 128 ranks | 546 to 640; 676 to 873 | 559, 545; 912, 983 | 624, 721; 1,338, 1,452 | 0.8; 0.7 | |
| small halo, 24; 128 ranks, µs | 9.3 to 11.4; 72 to 91 | 11.7, 13.5; 74, 85 | 13.0, 13.9; 172, 174 | 0.9; 0.5 | |
| Juno's halo, 24 ranks, µs | 474 to 625 | 502, 1,157 | 1,414, 975 | 0.7 | |
| 4,000 ranks: incast, s | 5.0 to 6.0 | | 1.9 to 2.7 | **2.6** | packets at the root; see `large-gathers.md` |
| gatherv; scatterv of 256 MiB, s | 4.0 to 4.7; 2.6 to 3.5 | | 1.9 to 2.7; 1.4 | **2.1**; 2.3 | the same |
| sum of 8 B | 35 | | 25 | **1.4** | on these machines the floor took 25 to 26 with trees and 35 with exchanges; on earlier ones exchanges won by 10% |
| `solver`, 16 eight-core machines, after | | 635 to 808 | 402 to 522 | **1.5 to 2.0** | hosts so busy that the floor's round took 13 to 17 ms. On quiet ones, with 4 ms, the ratio was 1.1. No peer ran |
| 64,000 ranks: alltoall of 4 B, s | 6.5 to 9.0 | | 10 | met | |
| gatherv, s | 9.2 to 12.1 | | 1.9 to 2.7 | **4.8** | a rendezvous per block of 4 KiB, since bundled |
| split; Cartesian reorder, s | 1.6, 2.3; 5.6, 7.9 | | | | 128 ranks take turns on one core |
| crash of all ranks, s until restored | 10.8 | | | met | no host was named |
| 131,072 ranks through a lost node | | | | met | 130,944 ranks, after [a fix of the deadlock survey](bug-survey-of-reordered-communicator.md) |

Run 10 of `real-machine-runs.md` has the real machines after the changes: the incast takes 2.2 times plain TCP, the gatherv 1.5 and 1.8 times, and the sum 1.4 to 1.8 times. The root was not profiled again.

**The halo has not lost ground.** Four alternating runs on an idle machine, µs per step, as median and range:

| Ranks, faces | b15c303 | fd4c9316 |
|---|---|---|
| 8, small | 6.3 (5.3 to 6.8) | 6.5 (5.9 to 6.8) |
| 8, Juno's | 232 (214 to 239) | 184 (171 to 247) |
| 24, small | 9.5 (9.1 to 10.2) | 9.7 (9.4 to 11.2) |
| 24, Juno's | 595 (441 to 656) | 612 (484 to 813) |
| 32, small | 13.5 (11.6 to 14.6) | 12.1 (11.2 to 19.1) |
| 32, Juno's | 1,216 (1,064 to 1,246) | 1,105 (1,090 to 1,266) |

24 random programs of messages and collectives passed on four layouts at f3a5c5ca.

## Every row again, at ba62befe

An idle 32-core machine; medians of three alternating runs, in ms. Rows with * are from a72d9d7a, while the hypervisor was busy. A ratio is Libra's time over the reference's, which is Open MPI unless named.

| Row | Libra | Reference | Ratio | With delay: Libra | Reference | Ratio |
|---|---|---|---|---|---|---|
| `incast 256 2000 ordered 1` | 98 | 218 | 0.45 | 243 | 235 | 1.03 |
| `incast 32768 1 ordered 3` | 11.1 | 7.6 | **1.45** | 23 | 32 | 0.70 |
| `runs_ahead` | 17 | 42 | 0.42 | 55 | 89 | 0.62 |
| `many_fields`, blocking | 5.0 | 4.4 | 1.13 | 21.7 | 19.5 | 1.11 |
| `bcastlast:8`, µs | 0.67 | 13.3 | 0.05 | 1.2 | 5.6 | 0.22 |
| `every_root` | 1.8 | 6.7 | 0.27 | 8.8 | 107 | 0.08 |
| `overlap` | 2.9 | 1.1 MPICH | **2.6** | | | |
| `testall`* | 456 | 502 Intel | 0.91 | | | |
| `waitsome`* | 371 | 509 Intel | 0.73 | | | |
| `testsome`* | 442 | over 5,000 | | | | |
| `alltoall:136` | 26.3 | 25.8 | 1.02 | | | |
| faces of 1 MiB + 8 B | 1.66 | 1.15 | **1.44** | 10.1* | 9.4* | 1.07 |
| a busy process in the job's session, one node | 0.51 | 0.51 | 1.00 | | | |
| over TCP | 0.98 | 0.72 | **1.37** | | | |
| a busy process in another session, one node | 1.76 | 0.53 | **3.3** | | | |
| over TCP | 1.35 | 0.74 | **1.8** | | | |
| `steps_during_save` | 0.36 | 0.074 before the save | **4.9** | | | |
| `mass_crash all`*, the agent's processor time | 210 | 440 for one crash | 0.48 | | | |
| `reordered_sum` | 5.2 | 4.7 for integers | 1.11 | | | |

**The busy process.** Six ranks on six cores take 0.26 ms per step without it. The peers ran bound and unbound, yielding and spinning. The earlier 16 ms were unbound, spinning ranks.
Another session has its own scheduler group, which seems to take 6/7 of its core, so the rank must leave that core. Under unbound, yielding peers the kernel moves it. Libra's rank returns to its home core, and sleeps there.
On four cores, 1.2 to 1.3 ms stayed 1.3 without the home core, and 1.3 without the sleep; suspending the home for 200 ms and yielding gave 1.0 to 1.4. Without both it is 0.60 on six cores, and 0.81 over TCP.
So the fix is to give up both for seconds once contention persists. It was not made: a save looks like such contention, two ranks could then share a core for a long step, and that needs a test on real machines.

**The computing sender.** I suspected the progress thread's sleep of 50 µs between polls, but polling on for 30 µs changed nothing (2.98 against 2.93 ms). The cost is per byte: 0.12, 0.47, 1.8 and 6.1 ms for 0.25, 1, 4 and 16 MiB,
against 0.10, 0.31, 1.0 and 4.3 with one copy by the kernel. The thread spends about two thirds of its time in the first of two copies. The earlier ratio of 5.7 is void: that program never wrote its buffer, so the peer read the zero page.

**The incast of 32 KiB.** I had blamed the notice and the pull of a first message. With 8 B Libra takes 2.0 ms against 3.3, and with 32 KiB 9.9 against 6.6, so the cost grows with the size: 7.9 against 3.3 ms for 8 MiB. From any source it is 8.7. It was not profiled.

**Faces of 1 MiB.** Checksums are 10% of the profile and copies in user space 5%; the kernel's two copies, which the peer has too, are 10%. **Steps during a save** lose 0.33 s of the save's 0.41, since ranks fill all cores.

**A regression: short steps over loopback TCP.** With one rank per node the small halo takes 315, 339 and 327 µs on 16, 24 and 32 nodes, against 180, 216 and 219 at b15c303 and 154, 177 and 198 under Open MPI.
On 32 nodes the sum alone takes 147 µs instead of 98, which is 49 of the 70 µs that the halo lost in the same jobs. The cause was not isolated. Juno's faces gained: 3,007 against 3,586 µs. A first set of three runs, on a busier host, gave 524 and 3,282 µs.

**Gathers, scatters and flow control, by a second model.** 381 random jobs gave right results on 1 to 66 nodes, even and uneven, on both networks and with delay. About 60% favoured gathers and scatters, mostly with blocks at the bundles' thresholds, and 69 ran through `libra save` and `libra drain`.
Two more failed through the test's own load. One exceeded its 200 s, and ended correctly after 155 s in a rerun (120 s without moves). In one, 66 nodes on four cores starved the delay's forwarder; it passes when that has priority.
84 calls with mismatched counts all ended with an error, and found [a false report](bug-abort-during-start.md).
