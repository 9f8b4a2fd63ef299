# Waiting

All figures are µs per step with small faces on an idle 32-core virtual machine, three runs.

## Two ranks on one core

With 32 ranks the step took anything from 15 to 85 µs, and binding removed the spread: the kernel leaves two polling ranks on one
core. Binding by default would confine a program's threads and defeat the load balancer. Instead a waiting rank of a job that
fills its host checks its core every 10 ms, and if displaced binds itself for an instant.

| Ranks | Neither | Returning to the home core | Bound |
|---|---|---|---|
| 32 | 34.0, 58.1, 46.7 | 20.1, 14.4, 14.8 | 22.7, 14.4, 13.2 |
| 256 | 352, 309, 311 | 364, 254, 236 | 288, 238, 247 |

On 32 virtual nodes of one rank, home cores took the step from 546, 615, 749 to 509, 607, 487, and with each data thread on its
rank's core to 389, 321, 304. With 8 ranks on 32 cores about one run in eight had an 8-byte allreduce of 10 to 19 µs instead of 1,
which looks like the same collision, so such a rank now leaves a core that a lower rank uses; that rule was not timed by itself.

The effect on uneven loads with more ranks than cores has not been measured.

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

## One wake-up per wait

On a one-core machine with 8 ranks, a step had 63 context switches of ranks, which cost 1.8 ms. Each arriving face woke its rank,
and so did the first timeouts of 4 and 8 ms, which guard against a lost wake-up. When processes outnumber cores, senders now publish
with a fence, so the timeout can be 500 ms, and count down the messages that the wait still needs. Together with the shared stage of
the reduction, a step has 27 switches and 0.8 ms. The countdown alone was within the noise of those machines.
