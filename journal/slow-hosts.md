# Leaving slow hosts

**Problem.** With balanced cores, the step follows the slowest host. Hosts stay slow for a minute or two. A node that the job waits for may also just have more work, and a spare may be as slow.

## Evidence

| Option | Verdict |
|---|---|
| A node's load against its own past | Cannot tell a drifting imbalance from a host that slows down |
| Instructions per cycle | Virtual machines have no such counters |
| A fixed kernel on every host, all the time | Not built. 100 µs per 100 ms on each of 1,024 nodes would delay nearly every short step, and the spares would burn their cores for nothing |
| The kernel on request: the busiest nodes, nine random ones and, once one is slow, the spares | Kept. An even job measures nothing, and a round has at most about 100 messages at any size |

The kernel shows a shared or slower processor. The ranks' time in the run queue shows other processes, and `/proc/stat` the stolen time. A node takes samples only while most of its ranks compute, and a spare runs
the kernel on all cores, because an idle host is faster. Agents on the same cores of one machine count as equally fast, so virtual nodes never move by chance.

## The rule

`slow_host_replay` runs the real meters and policy on a trace, with a measurement error of 8%, spares that repeat random hosts, and 16 starting points. Its hosts have balanced cores and its time is continuous,
so its figure without moves is 1.25 s, and not the 1.42 s of the replay in `where-the-time-goes.md`. Mean step in s, and pauses in 540 s, on 32 hosts with 4 spares:

| Horizon | Least gain | Memory | Pause 2 s | 6 s | 14 s | One-core hosts, 6 s (2.70 without) |
|---|---|---|---|---|---|---|
| 40 s + time slow | 5% | 15 s | 1.05 (13) | 1.14 (10) | 1.28 (7) | 2.49 |
| 40 s + time slow | 15% | 30 s | 1.04 (5) | 1.08 (5) | 1.14 (4) | 2.45 |
| 20 s + 0.3 of it | 15% | 30 s | 1.04 (4) | 1.08 (4) | 1.12 (2) | 2.48 |
| 30 s + 0.5 of it (kept) | 15% | 30 s | 1.04 (5) | 1.09 (5) | 1.12 (3) | 2.45 |

The first row was my guess, and at a pause of 14 s it is worse than never moving. The hosts and spares that look best and worst are partly those with the luckiest measurements, so small estimated gains are not real.
The constants come from one trace of 270 s; the thresholds for a slow host and for a suspect changed the result by less than its noise.

**What the simulation found.**

- With a horizon that grows without limit, noise alone moved a node to an equally slow spare after 30 minutes. A spare must now be 1.3 times as fast, in two measurements.
- The step was first estimated as the 10-norm of the loads. On 1,024 nodes that hid a host at half speed for 64 s. The exponent now grows with the logarithm of the node count.

On real processes, a host whose one core was shared with seven busy processes was named and left about 22 s after the start. Half speed has been shown only in the simulation, and the kernel has not been
compared with traces of real machines.

**Not covered.** A job of one node has nothing to compare with. A host whose memory bus is contended, but whose cores are not, looks fast. The policy does not know when the job will end.
