# The interval between images

## Problem

An unmodified program does not say when to save. Too often costs stalls and network; too rarely costs recomputation.

## Choice

Young's formula gives the interval as the square root of 2 x cost x the job's mean time between failures. The optimum is flat: an interval that is off by
a factor of 2 raises the total loss by 25%. So rough inputs suffice, and none of the constants below was tuned by measurement.

| Input | Value | Reason |
|---|---|---|
| `--node-mtbf` | 150 days | Published rates span 0.13 to 6.5 failures per 1,000 node-days, and this is the high end. Erring towards more saves costs seconds; erring the other way costs an hour. |
| the job's restarts | see below | |
| cost | the stall plus half of the storing time after the pacing has ended | The ranks then share cores and network with the storing, but do not stop. |
| first image | after 60 s | It measures the cost, and shows a refusal while the user is still watching. |
| upper bound | 30 minutes | Crashes and time limits are not in the nodes' failure rate. |
| lower bound | 60 s, and 10 x the cost | |

With 512 nodes, a stall of 1 s and 16 s of unpaced storing, the interval is 675 s. The interval runs from the end of a save, so a job always computes between two.

The cost is not kept across a restart, so each attempt takes its first image after 60 s. That also bounds the loss if failures cluster.

## Is the cost right?

An earlier version of this entry said that the schedule counts half of the whole storing time, about 25 s, although a paced save mostly waits. **That was wrong:** the caller already subtracted the paced time.
The rule, applied afterwards to the saves on real machines of [the pacing entry](save-pacing.md) and [the runs](real-machine-runs.md), in seconds and without the stall:

| Machines | Confirmed after | Deadline | Estimate | Measured delay |
|---|---|---|---|---|
| 64, unpaced | 30 | 0 | 15 | 18 |
| 64 | 95 | 69 | 13 | 16 |
| 64, with skipped holders | 68 | 63 | 2.5 | 5.5 |
| 32, an image | 80 | 63 | 8.5 | 8, beside 6 for the freeze |

So it stays. It errs towards more images in two ways. Node 0 uses its own stall, which includes the wait for every node's freeze, but not the other nodes' copies. And a save that a command or a move has expedited still counts as paced.

Measuring the delay from the ranks' operation counts, before and during the save, was not built. Steps drift by several percent, which over 70 s is as much as the delay itself, and the first image would be compared with the program's initialization.

## Learning from restarts

The schedule ignored the failures that the job had seen. A simulation of six hours of work gives the mean seconds added by images and by repeated steps, over 1,000 runs with the losses at uniform random times.
It leaves out the recoveries. An image costs 2 s and is confirmed after 30 s. M is `--node-mtbf` / nodes, t the job's time, and n its restarts.

| Time between failures | 256 nodes: 0 losses | 1 | 3 | 32 nodes: 0 | 1 | 3 |
|---|---|---|---|---|---|---|
| M (before) | 90 | 361 | 893 | 34 | 712 | 2,003 |
| (M + t) / (1 + n), the posterior of an exponential prior | 84 | 394 | 799 | 34 | 739 | 1,614 |
| min(M, t / n) | 90 | 401 | 739 | 34 | 781 | 1,129 |
| **min(M, (t + 1 h) / n)** (chosen) | 90 | 391 | 746 | 34 | 771 | 1,136 |
| min(M, (t + 6 h) / (n + 1)), also without a restart | 112 | 356 | 690 | 112 | 356 | 690 |

The last rule is best for the target, because it assumes the target: one failure in six hours, on any number of nodes. It would give a job on one machine an image every minute or two, and make a higher `--node-mtbf` meaningless.
The chosen rule changes nothing until a restart. After a single loss it adds about 8%, for the images that guard against a second one that does not come.

On 256 nodes, before and now, by the cost of an image:

| Cost; confirmed after | 0 losses | 1 | 2 | 3 |
|---|---|---|---|---|
| 1 s; 20 s | 64, 64 | 254, 275 | 444, 424 | 639, 533 |
| 2 s; 30 s | 90, 90 | 361, 391 | 624, 602 | 893, 746 |
| 5 s; 60 s | 140, 140 | 591, 637 | 1,033, 989 | 1,471, 1,241 |
| 14 s; 80 s | 238, 238 | 940, 1,026 | 1,660, 1,594 | 2,343, 1,998 |

## What stands in the way of 600 s

The target's three losses give two rollbacks, since one falls into a recovery. With a delay of c per image, a period P and a time S until confirmation, six hours gain 21,600 c / P + P + 2 S seconds.
The least is 2 sqrt(21,600 c) + 2 S: 334 s for the first row above, 476 s for the second, and 777 s for the third. So **no interval meets 600 s with images that cost 5 s**, and with three recoveries of 20 s the cost must be about 2 s or less.
The default is 27% above that least value, because it cannot know of the first loss in advance. All of this is computed, not measured.
