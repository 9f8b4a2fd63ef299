# Hiding a save in idle time

**Problem.** At full size a save delayed the steps by 20 to 26 s, although it needs about 10 s of each machine's core and the cores were idle 43% of the time. It ran at once on
every machine, so it also ran on the one that all others were waiting for. Three quarters of its cost are the kernel's, for the network, and no priority reaches those.

## The signal

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for the storage thread | Not built. An ordinary user cannot undo it at a deadline, it has no effect across sessions under autogroups, and the kernel still receives at once |
| The running count of `/proc/loadavg` | Not built. It counts the whole host, whatever the affinity mask or the container |
| The ranks' doorbells alone | Not built. A rank that sleeps or does I/O would count as busy |
| Doorbells and failed tests, then the state in `/proc` of the other ranks (chosen) | One file read per sample on a one-core machine, since the count stops at the number of cores |

The control thread samples, every 10 ms during a pause and every 4 ms otherwise, so the storage thread never touches a segment that an attempt may replace.

## The flow

A busy holder reads and writes what arrives, but withholds the acknowledgement. While a node is paced it has one piece of 256 KiB in flight per holder, so a machine that becomes busy gets at most 2.3 MB more.
The ordinary window would allow 18 MB, about 0.2 s per step on those machines. Up to 4 MiB per holder wait at the sender, so that one busy holder does not stop the other eight at once.

The wire format gained one message, which makes all nodes run the current save at full speed for `libra save` and `libra stop`.

## The bound

A ramp, which forces a minimum rate, was rejected on paper: nodes would take their forced shares at different moments, and a job with short steps pays the sum of them. With one deadline all nodes
do the rest at the same time, and the job pays the largest rest. A node without any idle time gives up after a third of the time, since waiting only delays the confirmation.

The price is that a failure loses more: a checkpoint counts up to 55 s later. With a save every 10 minutes and three failures in six hours, that is 165 s, so each of the 36 saves must gain 5 s.

## Measurements

Four network namespaces, each with one core and 8 ranks. Packets of 1,500 bytes without offloads, received on the destination's core, make the network about as expensive as on the real machines.
The nodes compute for the times of four machines of the full-size trace: the slowest, and the 11th, 101st and 251st. No step is shorter than the trace's slowest machine. Times and state are
halved (52 MB per rank, a deadline of 33 s). The code is 2 + 1 here, so a node sends a third more than with 8 + 1. Alternating runs, beside compilers on other cores:

| | Delay of the steps, s | Until confirmed, s |
|---|---|---|
| `--checkpoint-pacing 0` | 6.0, 7.9, 4.6 | 18, 19, 15 |
| default | 3.0, 2.6, 2.1 | 40, 44, 41 |

In the first paced run the steps before the deadline were no longer than without a save. In a traced run the slowest core had no idle time left. Almost the whole delay came from the three steps after the deadline.
In an earlier run on a quieter machine it was 1.3 s.

The repair after a lost machine is paced too. With 105 MB per rank, the four steps after the restart took 4.0 to 4.2 s in b15c303, and take 2.5 to 2.9 s, as without a repair.

## On real machines

64 one-core machines, `forecast_probe N 16 45`, one run each, with a deadline of 69 s:

| | Steps during the save, s | Delay | Until confirmed |
|---|---|---|---|
| `--checkpoint-pacing 0` | 2.6, 7.2, 7.5, 5.9, 5.6, 3.8 | 18 s | about 30 s |
| paced | 28 of 2.2 to 2.6, as without a save; then 6.3, 5.6, 5.3, 5.3, 5.3 | 16 s | 95 s |

**That is far less gain than the emulation's.** The pause protects the steps, but some machine did nearly all of its share after the deadline. The progress monitor named two machines that were busy for 95% and 88% of
the 40 s around that time, against 47% for the median, so the likely cause is a machine that was last in almost every step. After this run the deadline for 840 MB became 55 s, so that such a save is still confirmed within 90 s.

On 32 other machines a paced save delayed the steps by about 7 s, against 15 s unpaced, and was confirmed after 77 s. That run sampled each machine. After 63 s, 18 machines had stored all of their own
shards. The five least idle machines were in one group, and had stored 43 to 75%. One of them had 5 s of idle time to give; the others had 11 to 12 s and left 7 to 12 s
of idle time or disk wait unused. **So the coupling within a group costs more than I assumed:** a sender stops once it is 4 MiB ahead of its busiest holder, and several busy holders are rarely idle together.
A cursor per holder would remove that. It needs data fragments that can be cut independently, and a second pass for the parity.

## Why pacing alone cannot reach 5 s

A machine stays slow for a minute or two, and then has little idle time. A replay of the trace gives each of the 496 machines its idle time until the deadline, and work in proportion to its slowness.
The largest rest in seconds, for saves that start at four different steps:

| Work of an average machine | Deadline of 45 s | 60 s | 70 s |
|---|---|---|---|
| 6 s | 3.2 to 7.2 | 1.5 to 6.1 | 0.7 to 5.4 |
| 8 s | 6.4 to 10.4 | 4.3 to 9.3 | 3.9 to 8.6 |
| 10 s, as measured | 9.6 to 13.6 | 7.4 to 12.5 | 7.1 to 11.8 |

So pacing alone cannot bring the full size from 20 to 26 s below about 7 to 12 s. The slowest machine needs less work, and half of it is holding the fragments of others.

## A cursor per holder

| Option | Verdict |
|---|---|
| A queue without a limit, in memory or on disk | Up to 9/8 of the state. Not built |
| Data fragments that are cut independently, and a second pass for the parity | Another format, and always two passes. Not built |
| Recompute the pieces of a holder that lags (chosen) | An index of 32 bytes per block makes the stream reproducible, and the checksum of each piece proves it. The format stays |

A data piece costs the encoding of about two blocks, and a parity piece that of its stripe, so the least busy holder gets the parity. A holder reports its pause, and only then is it left behind:
at full speed the pass still waits for the slowest link, and recomputes nothing.

## Skipping the busiest holders

A larger group, from which a sender picks nine, would change which runs of nodes may fail. So the groups stay, and a sender drops holders together with data fragments: 6 + 1 instead of 8 + 1 costs 4% more bytes.
The replay gives an average machine 5.2 s of work for its own state and 4.8 s as a holder; that split is an assumption. It has saves at nine steps of the trace. Least, mean and largest delay in seconds:

| Holders that are skipped, per group | Deadline of 55 s | 75 s | 75 s, and a fifth fewer bytes |
|---|---|---|---|
| none | 8.9, 10.1, 11.0 | 6.0, 7.5, 9.1 | 3.6, 4.9, 6.6 |
| the busiest of the last 2 steps | 2.1, 4.2, 8.6 | 0, 1.8, 6.6 | 0, 0.8, 3.6 |
| **the two busiest of the last 2 steps** | **1.5, 2.7, 4.1** | **0, 0.5, 2.1** | 0, 0.1, 1.0 |
| the three busiest | 1.8, 3.2, 5.4 | 0, 0.6, 2.2 | 0, 0.2, 1.1 |
| the two busiest of the last 8 or 20 steps | 1.5, 3.5, 10.9 | 0, 1.3, 7.1 | 0, 0.6, 4.3 |
| the two with the least idle time to come, if that were known | 1.5, 2.4, 3.6 | 0, 0.5, 2.1 | 0, 0.1, 1.0 |

I expected a long history to predict better. The last few seconds are almost as good as knowing the future, so the load is a moving average over 4 s. With less left at the deadline, that moved from 55 to 63 s.

**Fewer bytes** gain 0.4 s once holders are skipped, so no codec was built. A difference from the previous checkpoint would also chain the fragments of all saves. A higher order of prediction would suit the probe,
whose state is two sine waves, but says nothing about a model.

**Spreading the rest** gains nothing. Each second by which the slowest machine extends a step is the only way for it to get a second of work done, whenever that happens.

## The first run at full size

496 one-core machines with images, with both changes (1fd83ebc). Ordinary steps took 2.8 to 3.3 s. The step with the freeze took 15.6 s, the next three 6.7, 4.0 and 3.9 s, and six more around the deadline 4.0 to 6.4 s. The image was confirmed 70 s after the copy.
That is about 12 s for the stall and 17 s for the transfer, far from the replay. The machines' counters cover only an earlier image, in which the slowest ones lost up to 63% of their time to their hosts, for about 30 s. Four defects showed, from that and from reading:

| Defect | Change |
|---|---|
| That earlier image was not paced: it followed a move at once, and the deadline was three quarters of the time since the attempt's start | The limit applies only to a program's own saves, and not to the first after a move |
| A node was paced only from the start of its own save. The others, idle while they waited for its copy, sent to it at full speed | It accepts one window per sender until then |
| A machine that was slow for 21 s gave up waiting, although it had had idle time before and would again | Only a node without long waits in the last minutes gives up |
| The first image allocated its memory during the stall | See `image-stall.md` |

These four changes have not yet run on real machines, so the 5 s are not shown.

A program without idle time gains nothing from pacing. See `save-pipeline.md` for that.

## Why a transfer went to full speed after 13 s

In the second run at full size an image was confirmed after 33 s. The pacing cannot end by itself before 21 s, a third of its deadline. Only a request does that: `libra save`, `libra stop`, or a move that finds a save in progress.
Two hosts became slow at that time and the job had spares, so **a move off them is the likely cause.** That is inferred from the code; no log of the request was kept.

It stays. A host at half speed costs the job about 25 s in the 50 s until the deadline, and has no idle time, so it would do its share at full speed then anyway.

The 6 s at the deadline on 32 machines fit the replay's rest of the busiest machine for a state that is sent whole. The deadline cannot be later, since that image was confirmed after 80 s.
On 256 machines with 128 ranks each, the steps after the freeze were not visibly slower, but the step with the freeze took 10.8 s instead of 2.0 s. **So the first image's copy is what stands in the way of 5 s.**
Those machines have 4 GiB for 830 MB of state, so nothing is allocated ahead: that needs five times the state to be spare, and ranks of at least 8 MiB.
