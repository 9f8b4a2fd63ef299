# Leaving slow hosts

**Problem.** With balanced cores, the step follows the slowest host. Hosts stay slow for a minute or two. A node that the job waits for may also just have more work, and a spare may be as slow.

## Evidence

| Option | Verdict |
|---|---|
| A node's load against its own past | Cannot tell a drifting imbalance from a host that slows down |
| Instructions per cycle | Virtual machines have no such counters |
| A fixed kernel on every host, all the time | Not built. 100 µs per 100 ms on each of 1,024 nodes would delay nearly every short step, and the spares would burn their cores for nothing |
| The kernel on request: the busiest nodes, nine random ones and, once one is slow, the spares | Kept. An even job measures nothing, and a round has at most about 100 messages at any size |

The kernel shows a shared or slower processor. The ranks' time in the run queue shows other processes, and `/proc/stat` the stolen time. A node takes samples only while half of its cores are in use, and a spare runs
the kernel on all cores, because an idle host is faster. Agents on the same cores of one machine count as equally fast, so virtual nodes never move by chance.

### Against real machines

The logarithm of the forecast's time on a host against that of the measurement, over about 3 to 5 s. A slope of 1 means that the measurement has the right scale.

| Machines | Measurement | Correlation | Slope | Error |
|---|---|---|---|---|
| 496 of one core, 120 measurements | the first version | 0.95 | 0.71 | 16% |
| | the smaller of the running and the granted share, instead of their product | 0.96 | 0.92 | 9% |
| 36 of eight cores, a separate sampler | a chain of multiplications, times the granted share | 0.85 | 0.93 | 14% |
| | independent integer operations | 0.89 | 0.84 | 13% |
| | the stencil | 0.95 | 0.91 | 9% |
| | the stencil, with samples clipped at 2.5 times the median (kept) | 0.96 | 1.01 | 7% |

Where ranks outnumber cores, the first version counted stolen time twice, so a host at 65% was named with 43%. Three hosts were also named during an all-to-all, in which the kernel and the network's tunnel
took their core. The agent's processor time now counts as the job's own, and so does the host's time in the kernel, up to three times the agent's: during a save at full size they took 2.7 and 7.6 s.
A fixed factor instead would hide a busy process beside a program that communicates much. That case has not been run again.

## The rule

`slow_host_replay` runs the real meters and policy on a trace: 64 runs of 240 to 370 s, each with another start and other hosts of the trace as the spares. Its time is continuous, and it leaves out the time between a decision and its pause.
Trace A has 36 eight-core machines with their measured kernel times, B the 32 of `where-the-time-goes.md`, and C 496 one-core machines; B and C get a measurement error of 8%. Mean step in s, and pauses:

| Policy | A, 4 spares, pause 2 s | 4 s | 8 s | B, 4 spares, 4 s | C, 8 spares, 8 s |
|---|---|---|---|---|---|
| no moves | 1.43 | 1.43 | 1.43 | 1.23 | 2.70 |
| the first one | 1.12 (4.3) | 1.18 (4.4) | 1.28 (4.0) | 1.06 (3.3) | 2.65 (1.0) |
| the present one | 1.07 (2.4) | 1.09 (2.3) | 1.15 (2.5) | 1.03 (2.5) | 2.64 (1.9) |
| without the memory of five minutes | | 1.16 (4.5) | | | |
| with the first loads after 8 s instead of 4 | | 1.12 (2.7) | | | |
| with further moves in a pause only for an advantage of 1.3 | | 1.10 (2.6) | | | |

The memory gains most, because a vacated host looks fast for a few seconds now and then: one alternated between 37% and 88% of granted time. The constants were chosen on B and kept on A, apart from the first window.
The other thresholds change the result by about 1%, and fewer moves are nearly always better: the hosts and spares that look best and worst are partly those with the luckiest measurements.
Pauses of 3 to 7 s between the spares' measurements changed nothing, and were left out.

**What the simulations found.**

- My first guess, a least gain of 5% and a horizon of 40 s plus the time for which the host has been slow, was worse than never moving at a pause of 14 s.
- With a horizon that grows without limit, noise alone moved a node to an equally slow spare after 30 minutes. A spare must now be 1.3 times as fast, in two measurements.
- The step was first estimated as the 10-norm of the loads. On 1,024 nodes that hid a host at half speed for 64 s. The exponent now grows with the logarithm of the node count.
- On C, the 16 warnings were used up within a minute, and a host slowed to half speed was named in 10 of 64 runs. With a rate limit, and half of it reserved for hosts below 60%, it is 58.
- That host is left within 120 s in 62 of 64 runs on C, 64 on B and 52 on A, which has four other hosts that are about as slow. Halving the least gain after a minute added two runs on C, and costs 1% of its step.

## On real processes

`benchmarks/slow_hosts/run_scenario.py`, with three nodes and a spare on one core each, beside other load. No step was repeated. Seconds from the fault, for every run while the last constants were chosen:

| Case | Named | Left |
|---|---|---|
| 8 ranks per core, a busy process | 24, 18 | 24, 18 |
| 8 ranks, a quota of half a core on the host of node 0 | 17, 45 | 17, 107 |
| 128 ranks, a busy process | 21, 23, 19 | 36, 45, 35 |
| 128 ranks, a quota | 16, 21 | 32, 43 |
| one rank, steps of 5 ms, a quota | 42, never, 117 | 42, never, never |
| 128 ranks, steps of 0.34 s that are mostly the reduction, a busy process | 54 | never |
| the spare is as slow | 31, 36 | never |
| even; fixed imbalance, twice; drifting imbalance, twice; all nodes slow | never | never |

In the run of 107 s, other load took 20 to 50% of all hosts. In the three with short steps and no move, the fault lengthened the step by only 36, 11 and 5%: a host that mostly waits for messages needs little more than half of its core. They were not repeated on an idle machine.
Two more runs moved a node unexpectedly, and rightly: in one a core computed at 60% of the others' speed without any fault, and in the other foreign load took 92% of one.

Three faults showed only here:

- With 128 ranks on a core, a node's load was that of its busiest rank, 45% on the host that all waited for, and the probe found no moment at which half of the ranks computed. Both now count cores.
- The agent of such a host answered up to 2 s late, after the round had ended. A round now waits for all answers, for 9 s at most.
- When all nodes had a quota of half a core, those with less work got 60% of the time that they asked for and the busiest one 52%. That moved it once. A slow host now has at most 80% instead of 85%.

## Which test shows which goal

`SlowHosts.*` runs the real meters and policy on simulated hosts, in CI. The scenarios are those of the table above, on real processes.

| Goal | `SlowHosts.` | Real processes |
|---|---|---|
| a host at half speed is named within 60 s | `AHostAtHalfSpeedIsLeftWithin120Seconds`, for 2 to 1,024 nodes; `WithoutASpareAHostAtHalfSpeedIsNamedWithin60Seconds` | `slow-host`, `slow-first-host`; the table has one miss with steps of 5 ms |
| it is left within 120 s | the first of those, which requires the request within 60 s | the same; `test_a_node_leaves_its_slow_host` in CI, at a twelfth of the speed |
| no step is computed twice | | both of those count the steps |
| nothing moves for a fixed or drifting imbalance | `NothingMovesForTheProgramsOwnImbalance` | `fixed-imbalance`, `drifting-imbalance` |
| or when all hosts slow down | `NothingMovesWhenAllNodesSlowDownTogether`, with fast and with slow spares | `all-nodes-slow` |
| or when no spare is faster | `NothingMovesWhenNoSpareIsFaster` | `slow-host-and-spare` |

## What stands in the way

On 32 machines and 4 spares the forecast's step was 0.94 s from step 40 on, against a limit of 0.58 s. The slowest host took 0.91 s, and it was one of 15. With evenly loaded cores it would have taken 0.83 s.

| Idea | Measurement |
|---|---|
| A better choice of hosts | On A, the best fixed 32 of 36 hosts, known in advance, give 1.08 s against 1.55 s for all. 8 spares would give 0.93 s, and 12 give 0.86 s |
| Half of the ranks on a slow host | Four threads instead of eight ran 37% and 19% faster on the two slowest machines, and 12% on average. That does not pay for a second host |
| No trial windows without core swaps | At most 1% |
| Idle threads that keep the virtual cores from halting | The four most contended hosts lost less time to the hypervisor under MPICH, which polls: 1.17 against 1.36 times their processor time. On other machines, with little contention, alternating every 8 s gave 0.948 ± 0.021 s without such threads, 0.941 ± 0.014 with ones that yield, and 0.971 ± 0.028 with ones that sleep for 50 µs. The mean rank was 4% faster. Not kept, and still open for contended machines |
| Measuring all hosts before the ranks start | Not built: it would add seconds to every job with spares. It would save the first move, which came after 18 s at twice the step and paused for 28 s, since its host sent only 26 MB/s |

**Not covered.** A job of one node has nothing to compare with. A host whose memory bus is contended, but whose cores are not, looks fast. The policy does not know when the job will end, and its memory is lost if node 0 moves.
