# Naming what holds up a job

**Problem.** A rank in an endless loop, and a host ten times slower than the rest, each held a forecast for 150 s without a line of output.

| Source of the measurement | Verdict |
|---|---|
| The timers of `--report` | Two clock readings per call, on the message path |
| The deadlock detector's surveys | A report per waiting rank at node 0, and nothing for waits under 1 s |
| Samples of each rank's doorbell and operation count, every 103 ms | Kept. The ranks do nothing new. 390 samples per window give a load within about 3 points |

Each node sends one summary of bounded size per second to its parent, over the deadlock detector's link: under 4 KiB at 4,096 nodes in the simulation. With one every 2 s,
an 18 s step on 512 nodes was named after 60.6 s.

**Wrong guesses.**

- A rank that polls with `MPI_Iprobe` and sleeps in between never shows on its doorbell, and was named as 99% busy. Its answers to the deadlock detector now count as waiting.
- That first excluded slow ranks too, which answer a pending query in their next short wait. Only a rank that has started no operation since is excluded.
- That does not cover a server that polls between frequent messages: NEMO's XIOS server was named as 100% busy against 41% on an overloaded machine. A rank now counts its failed tests, and one per 10 µs counts as waiting.

**What it cannot tell.** A serial phase is an endless loop until it ends, and more work looks like a slower host. So the texts are notes that state a measurement. A fixed imbalance below 4 gets none, nor does a common slowdown,
and a regular serial phase gets one. A host that is at half speed from the start is therefore not named. Waits that end while the rank spins count as work, so steps of a few microseconds hide a slow host.

**For moves** see `slow-hosts.md`.

**Images.** An image of a stalled job has a higher step too, so of consecutive timeouts only the first counts its images as progress. Such images still displace the last one from before the stall.
Periodic images should wait while the job is stalled, and the older image should stay until the ranks have started an operation after the newer one.
