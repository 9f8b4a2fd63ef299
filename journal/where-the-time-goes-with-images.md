# Where the time goes with images

The main job at full size: `forecast_probe 200 16 0`, which makes no checkpoint call, with default settings on 496 one-core machines, with one spare at 1fd83ebc and four at 9ae02603. The method is that of
[the first table](where-the-time-goes.md). The steps are 15 and 27 consecutive ones without a save. Each column had other machines, so compare a step with its own limit.

| | b15c303, own saves | 1fd83ebc | 9ae02603 |
|---|---|---|---|
| **Mean step** | 2.89 s | 3.61 s | 1.86 s |
| Typical step; the slowest | 2.78; 5.25 s | 3.08; 7.15 s | 1.86; 2.24 s |
| **Limit** | 1.55 s | 1.38 s | 0.98 s |
| Step / limit | 1.9 | 2.6 | 1.9 |
| Exchange finished on half; 90%; all machines | 0.05; 0.09; 0.24 s | 0.06; 0.13; 0.31 s | 0.04; 0.07; 0.16 s |
| Computation finished | 1.57; 1.97; 2.86 s | 1.39; 1.88; 3.58 s | 0.96; 1.22; 1.84 s |
| Reduction finished | 2.90; 2.92; 3.00 s | 3.62; 3.65; 3.78 s | 1.87; 1.88; 1.93 s |
| **Long tail of the computation** | 0.89 s | 1.69 s | 0.62 s |
| Up to the 90% mark: computing; exchanging; on disk; waiting | 78; 1; 0; 21% | 73; 2; 0; 25% | 78; 1; 0; 21% |
| Cores: ranks; agent; kernel, network and sampler; stolen; idle | 49; 0.5; 5; 2; 43% | 38; 1; 5; 4; 52% | 46; 2; 5; 3; 45% |
| Delay of the steps by one save | 20 to 26 s | about 30 s, of which 12 in the step with the freeze | 5 s in the step with the freeze, and up to 10 s more |
| Until it is confirmed | 34 to 42 s | 70 s | 33 s |
| From a machine's silence until the ranks run, with a spare | 33 s | 34.5 s | 21 s, during a move |
| The same without a spare | 168 s | 66 s | the job ended; after the fix 17 s on 32 machines |

**Why the last were last: slower machines.** At 1fd83ebc nine different machines were last, and got 1.76 s of processor time in their 3.5 s. Eleven were named as slow, at 3 to 67% of the others' speed.
At 9ae02603 eleven were last, and needed 1.55 s of processor time against a mean of 0.88 s.

What the run at 1fd83ebc showed, and 64 machines had not:

| Cost | Seconds | Cause |
|---|---|---|
| an attempt's first image | 10 | the slowest machine touches 840 MB of fresh memory while all wait |
| from the verdict to the plan | 9, and 18 without a spare | probably the coordinator, which merged all reports once per lease; now under 1 s |
| the spare's fetch | 9 | it began only after the plan, on a slow host |
| a restart on the survivors | 26.5 | the whole checkpoint was encoded again before the ranks started |
| a move off the host at 3% speed | 25.8 of pause, after two steps of 10 and 26 | its own link, and the copy and restore of all nodes that stayed |

## The final code beside b15c303, on the same machines

`forecast_probe 100 16 0` on 480 one-core machines, one after the other, with one checksum. b15c303 ran without checkpoints, and all its steps count. The final code (530c949d) had default settings and one spare.
Its steps are 60 to 100, after the second loss, so one host ran two nodes; steps 7 to 12, before any loss, took 2.8 s. Its shares of the cores are from those six.

| | b15c303 | 530c949d |
|---|---|---|
| **Mean step** | 3.06 s | 2.90 s |
| Typical step; the slowest | 2.90; 6.28 s | 2.89; 3.60 s |
| **Limit** | 1.21 s | 1.27 s |
| Step / limit | 2.5 | 2.3 |
| Exchange finished on half; 90%; all machines | 0.05; 0.11; 0.28 s | 0.05; 0.11; 0.30 s |
| Computation finished | 1.26; 1.75; 3.03 s | 1.32; 1.82; 2.87 s |
| Reduction finished | 3.06; 3.08; 3.20 s | 2.91; 2.93; 3.06 s |
| **Long tail of the computation** | 1.28 s | 1.05 s |
| Up to the 90% mark: computing; exchanging; on disk; waiting | 72; 1; 0; 27% | 73; 1; 0; 26% |
| Cores: ranks; agent; kernel, network and sampler; stolen; idle | | 42; 1; 4; 3; 50% |
| Delay of the steps by one save | 20 to 26 s in the first table | 4.4 s in the step with the freeze, and about 4 s in the next 21 steps |
| Until it is confirmed | 34 to 42 s there | 71 s; 86 s beside a repair |
| From a machine's silence until the ranks run, with a spare | 33 s there | 22 s |
| The same without a spare | 168 s there | 21 s |

**Why the last were last: slower machines.** Under b15c303 37 different machines were last, and under the final code 17, which needed 2.0 s of processor time against a mean of 1.2 s. One spare cannot remove such a tail; its one move paused the job for 13 s.

## What stands in the way

- **A save's delay, against 5 s.** The freeze alone takes 4 to 5 s: 840 MB are copied on one core, and all wait for the slowest of 480 machines. A copy on write would remove that part.
  The other 4 s are the 21 steps' excess over 2.86 s, and within the machines' drift. At 9ae02603 the transfer ran unpaced after 13 s, probably because a move had asked for that.
- **A recovery, against 20 s.** The verdict takes 10 s. The spare had its shards 17 s after the silence, and the ranks were restored 18.7 s after it; the slowest machine needed 3.3 s more.
- **The six hours.** See [the interval](image-interval.md), and the projection in the manual.
