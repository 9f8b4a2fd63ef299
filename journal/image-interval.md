# The interval between images

## Problem

An unmodified program does not say when to save. Too often costs stalls and network; too rarely costs recomputation.

## Choice

Young's formula gives the interval as the square root of 2 x cost x the job's mean time between failures. The optimum is flat: an interval that is off by
a factor of 2 raises the total loss by 25%. So rough inputs suffice, and none of the constants below was tuned by measurement.

| Input | Value | Reason |
|---|---|---|
| `--node-mtbf` | 150 days | Published rates span 0.13 to 6.5 failures per 1,000 node-days, and this is the high end. Erring towards more saves costs seconds; erring the other way costs an hour. |
| cost | the stall plus half of the storing time | The ranks share cores and network with the storing, but do not stop. |
| first image | after 60 s | It measures the cost, and shows a refusal while the user is still watching. |
| upper bound | 30 minutes | Crashes and time limits are not in the nodes' failure rate. |
| lower bound | 60 s, and 10 x the cost | |

With 512 nodes, a stall of 1 s and 16 s of storing, the interval is 675 s. The interval runs from the end of a save, so a job always computes between two.

Node 0 uses its own stall. It includes the wait for every node's freeze, but not the other nodes' copies, so a job whose large ranks are elsewhere
underestimates the stall. Their size still shows in the storing time.

The cost is not kept across a restart, so each attempt takes its first image after 60 s. That also bounds the loss if failures cluster.

## The default interval misses the target

The schedule takes the stall plus half of the storing time as an image's cost, about 25 s in a run on 32 machines, although a paced save mostly waits. With `--node-mtbf` 150 that gives about 1,600 s on 256 nodes,
and the target's two rollbacks discard about as much. That default expects 0.4 losses per run, and the target has three.

With a true delay of c per image and an interval T, six hours gain 21,600 c / T + T seconds, which is least at T = sqrt(21,600 c). So 600 s needs c of at most 4.2 s and T = 300 s, before any recovery or move. This is computed, not measured.
