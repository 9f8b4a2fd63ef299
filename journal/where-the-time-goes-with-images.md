# Where the time goes with images

The main job at full size: `forecast_probe 200 16 0`, which makes no checkpoint call, with default settings on 496 one-core machines and a spare. The method is that of
[the first table](where-the-time-goes.md). The steps are 15 consecutive ones without a save. Each column had other machines, so compare a step with its own limit.

| | b15c303, own saves | 1fd83ebc |
|---|---|---|
| **Mean step** | 2.89 s | 3.61 s |
| Typical step; the slowest | 2.78; 5.25 s | 3.08; 7.15 s |
| **Limit** | 1.55 s | 1.38 s |
| Step / limit | 1.9 | 2.6 |
| Exchange finished on half; 90%; all machines | 0.05; 0.09; 0.24 s | 0.06; 0.13; 0.31 s |
| Computation finished | 1.57; 1.97; 2.86 s | 1.39; 1.88; 3.58 s |
| Reduction finished | 2.90; 2.92; 3.00 s | 3.62; 3.65; 3.78 s |
| **Long tail of the computation** | 0.89 s | 1.69 s |
| Up to the 90% mark: computing; exchanging; on disk; waiting | 78; 1; 0; 21% | 73; 2; 0; 25% |
| Cores: ranks; agent; kernel, network and sampler; stolen; idle | 49; 0.5; 5; 2; 43% | 38; 1; 5; 4; 52% |
| Delay of the steps by one save | 20 to 26 s | about 30 s, of which 12 in the step with the freeze |
| Until it is confirmed | 34 to 42 s | 70 s |
| From a machine's silence until the ranks run, with a spare | 33 s | 34.5 s |
| The same without a spare | 168 s | 66 s |

**Why the last were last: slower machines.** Nine different machines were last in the 15 steps, and got 1.76 s of processor time in their 3.5 s. Eleven were named as slow, at 3 to 67% of the others' speed, and one spare replaces only one.

What the run at 1fd83ebc showed, and 64 machines had not:

| Cost | Seconds | Cause |
|---|---|---|
| an attempt's first image | 10 | the slowest machine touches 840 MB of fresh memory while all wait |
| from the verdict to the plan | 9, and 18 without a spare | every node waits for its ranks to end |
| the spare's fetch | 9 | it began only after the plan, on a slow host |
| a restart on the survivors | 26.5 | the whole checkpoint was encoded again before the ranks started |
| a move off the host at 3% speed | 25.8 of pause, after two steps of 10 and 26 | its own link, and the copy and restore of all nodes that stayed |
