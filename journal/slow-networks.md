# Latency-bound steps on a slow network

**Problem.** On eight-core machines a round of `solver` (an exchange with eight neighbours and a sum) took over 20 ms on a network with 0.9 to 2 ms per round trip, more than on
one-core machines. The network runs on the machines' own cores. The candidates were the packets of direct links, acknowledgements, pacing, and polling.

**First run**, 16 machines with 8 ranks each, whose hosts were busy and grew quieter during the run. Mean ms per round with faces of 200 B, twice:

| Path | Waiting | Round | TCP segments per node, the tunnel's included |
|---|---|---|---|
| direct links | yield for 2 ms | 59, 31 | 154 |
| direct links | sleep at once | 37, 19 | 145 |
| agents | yield for 2 ms | 72, 36 | 106 |
| agents | yield for 20 ms | 57, 47 | 116 |
| agents | yield for 0.2 ms | 24, 27 | 90 |
| agents | only the agent polls | 21, 22 | 84 |
| agents | sleep at once | 30, 20 | 92 |
| the same, without batching; with Reno; with a sum of 4 x 4 | | 18, 17; 20, 16; 24, 19 | 96; 90; 51 |
| floor | | 15, 9.5 | |

So the cause is polling: eight yielding ranks cost 1.6 to 2.3 times. The floor itself showed that most of the 20 ms belonged to the hosts of that day. One-core machines
had been faster because they already slept at once. The drift hid everything else, and made batching look harmful.

**Second run**, quieter machines, in alternation. The median of the runs' means, and their range:

| Variant | Runs | Faces of 200 B | Faces of 4 KiB | Sum alone | Busy cores |
|---|---|---|---|---|---|
| before | 4 | 7.5 (6.0 to 9.9) | 7.3 | 4.1 | 4.2 |
| direct links, yield for 50 µs | 7 | 6.2 (4.7 to 15.1) | 6.3 | 3.4 | 1.4 |
| only collectives on direct links, no batching | 7 | 6.2 (4.5 to 8.8) | 5.3 | 3.1 | 1.1 |
| agents, no batching | 7 | 5.6 (4.4 to 14.8) | 6.7 | 5.1 | 1.1 |
| the same with Reno and no yield | 7 | 5.5 (4.4 to 8.1) | 5.4 | 3.3 | 0.9 |
| **agents with batching, yield for 50 µs** | 3 | 4.5 (4.2 to 8.9) | 4.5 | 3.4 | 1.2 |
| the same on two of the cores | 4 | 4.5 (4.3 to 5.0) | 6.0 | 4.6 | 0.9 |
| floor, best schedule | 7 | 4.1 (3.3 to 7.3) | | | |

The ranges overlap, so only the order of the first, the second and the chosen row deserves trust. It is the order of their packets: 133, 128 and 77 segments.

**Chosen.** The data thread reads the kernel's shortest round trip of each new connection. If most take 0.4 ms or more, about ten wake-ups, all processes of the node
yield for only 50 µs, and short packets no longer earn a direct link. A pair with large messages still gets one: with faces of 51,200 B the agents were no faster.
Nodes of more than 16 ranks keep their links, since one thread would carry all their messages; that limit is an estimate.
A policy that follows the length of recent waits had already failed (`waiting.md`), whereas the round trip does not depend on the policy.
