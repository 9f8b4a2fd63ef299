# Waiting

All figures are µs per step with small faces on an idle 32-core virtual machine, three runs.

## Yield or sleep

256 ranks, without the home core:

| Policy | Step |
|---|---|
| sleep at once | 3,743, 1,884, 1,822 |
| yield for 0.4 ms | 354, 477, 310 |
| yield for 2 ms | 360, 353, 319 |
| yield only while the recent waits were short | 2,461, 3,681, 2,475 |

The adaptive policy was my favourite and the worst. Sleeping makes waits long, so once it sleeps it never recovers. The policy is
now fixed by the job's shape: yield for 2 ms, except on a crowded host in a job with other hosts, where an agent that yielded for
5 ms doubled the step (29 ms against 15 on 64 one-core machines).

## A longer yield with a core per rank

While the hypervisor's host is busy, a virtual processor pauses for milliseconds. All other ranks then went to sleep, and their
halted processors were slow to return.

| Case, busy host | 2 ms | Longer |
|---|---|---|
| 24 `solver`, 20 ms (with the store-forwarding fixes of `transport.md`) | 2,510, 2,540, 2,000, 530, 2,150 | 723, 451, 561, 736, 670 |
| 32 ranks, 30 ms | 14, 1,100, 32, 38, 41 | 14, 118, 19, 10, 67 |
| 256 ranks, 20 ms | 229, 2,460, 247, 204, 208, 229 | 240, 7,780, 212, 252, 466, 247 |

So only a one-node job with a core per rank yields for 20 ms.

## Eight ranks per core

A context switch by `sched_yield` takes 3.2 µs among 8 processes, so one pass over a core's ranks takes 26 µs; a bare barrier of
256 processes takes 31 µs, and `SCHED_BATCH` changes nothing. A step needs two passes and 8 x 7.5 µs of calls and copies: a
roofline of about 115 µs. At 236 µs a rank yielded 0.9 times in `MPI_Waitall` and 4.6 times in the allreduce.

The variants alternated within one job, 21 times each; medians per job. Identical variants differ by up to 3%.

| Change | Without | With |
|---|---|---|
| a wait advances tasks before it polls, so the next step's faces are not copied as unexpected messages | 258 | 224 |
| no credit packet per face (timed with a higher threshold; built as a larger allowance) | 197, 207, 209, 224 | 184, 191, 199, 198 |
| no clock reading in the first 8 yields | the same | 186, 194, 211, 205 |
| spin for 10 µs after the first yield (not kept) | the same | 194, 199, 215, 216 |
| poll the lanes in every 8th round of a collective (not kept) | the same | 189, 202, 216, 215 |
| the last four together | the same | 177, 177, 200, 204 |

## One wake-up per wait

On a one-core machine with 8 ranks, a step had 63 context switches of ranks, which cost 1.8 ms. Each arriving face woke its rank,
and so did the first timeouts of 4 and 8 ms, which guard against a lost wake-up. When processes outnumber cores, senders now publish
with a fence, so the timeout can be 500 ms, and count down the messages that the wait still needs. Together with the shared stage of
the reduction, a step has 27 switches and 0.8 ms. The countdown alone was within the noise of those machines.

## Stolen time is not a busy process

Two slow yields switched a rank to sleeping for 200 ms, also if the hypervisor had taken the time. A timer signal that spins for 1 ms about every 9 ms in each rank stands in for that, since it causes no context switch either.
The second slow yield must now show a context switch. The small halo on 4 cores under that signal:

| | Mean | p99 |
|---|---|---|
| b15c303, without the detection | 10.6, 11.7, 12.3 | 30, 40, 45 |
| with it | 12.4, 12.7, 19.0 | 60, 69, 603 |
| with the context switch | 11.1, 10.4, 11.9 | 37, 27, 37 |

Beside a busy process, 4 ranks with 250 µs of work per step on 4 cores still take 565 to 595 µs on one node (b15c303: 584 to 657; half a core allows 574), and 767 to 819 µs over TCP (1,063 to 1,197).
