# Saves and restarts with 8 ranks on one core

**Problem.** On real machines with 105 MB per rank, a restart took 8 to 12 s after a rank crash (target 5 s) and 47 s after
a lost machine (target 30 s). Steps during a save had not been measured.

The experiments ran on one virtual machine: two nodes in join mode, each confined to one core with its 8 ranks.

## Restart after a crash

A profile of `coastal_model --fields 8` had 16% of all samples in the kernel's clearing of new pages, more than anything
but the stencil. The virtual machine returns memory to its host 2 s after it is freed, and touching it again costs about 3 s
per GB. A restart freed and allocated 1.7 GB per node, half of it the copies that `register` reserves.

Seconds from the first error until stepping, with alternating runs:

| Version, cumulative | Runs |
|---|---|
| the model no longer initializes tracers that it then restores (its own gain was not measured) | 2.61, 2.55, 2.41, 2.33 |
| the agent keeps the staging files, and ranks map them with read faults | 1.42, 1.56, 1.39, 2.75 |
| the model caches its shore line in a hash map | 1.13 |
| a direct-mapped cache, and no `fmod` inside the grid (not alternated) | 0.99, 0.93 |

The order mattered: in the second row only the run of 2.75 s came first in its series, and it probably paid for memory that
the host had taken back. In the first row only the run of 2.33 s did not come first. These runs
verify from the page cache, in 0.4 s. A machine with 4 GiB has to read part of the 1.7 GB from its disk.

A rank of an earlier attempt can outlive SIGKILL in a system call. Each rank's descriptor therefore holds a `flock`, which
lasts as long as its mapping, and the agent replaces a file that is still locked.

## A lost machine

The roofline is 11 s of detection and 1.7 GB into the spare at the 92 MB/s of a plain TCP copy, 29 s in all, before any rank
has started. The changes above shorten only the last 8 s of the 47, so the target stays missed at this size.

| Option | Why it was not built |
|---|---|
| rebuild the replicas while the ranks run | The transfer saturates the spare's core, so the steps would lose the 13 s instead |
| leave the replicas to the next save | Some shards would have one copy for minutes, which weakens P6 |
| skip the verification of files that this agent wrote | It would miss damage that the next disk loss makes fatal |

## Steps during a save

With 8 ranks on two virtual nodes and free cores, a save does not slow the halo step (507 us against 605 us; p99 758 us).
With one core per node over loopback, the mean grows from 9.5 to 11.9 ms and p99 is 28 ms. Both are single runs.

The table has one core per node, a link of 80 MB/s without added delay, and `mpi_benchmark save:13000000`. A step without
a save takes 9 to 12 ms. Three rotating runs each, in ms:

| Version | Mean step | p99 | Until confirmed |
|---|---|---|---|
| window of 4 MiB (kept) | 18.7, 19.4, 17.5 | 36, 32, 31 | 1,761, 1,746, 1,792 |
| 512 KiB | 15.1, 16.1, 15.2 | 27, 29, 31 | 1,946, 1,913, 1,897 |
| 256 KiB | 13.8, 12.5, 13.5 | 26, 24, 27 | 2,242, 2,240, 2,234 |
| 4 MiB, second series | 18.0, 17.8, 17.9 | 33, 35, 30 | 1,797, 1,749, 1,768 |
| storage thread at nice 10 | 18.1, 18.1, 18.5 | 33, 35, 29 | 1,792, 1,776, 1,760 |
| storage thread under `SCHED_BATCH` | 19.4, 17.9, 17.8 | 44, 33, 36 | 1,740, 1,769, 1,780 |

Priorities do nothing, because the link is the limit: the replicas alone need 1.3 s of it. A small window spreads that cost
over more steps and saves up to a quarter of it, but it also limits repairs and blocking saves to one window per round trip,
which is 128 MB/s at 2 ms and less on longer paths. `NodeOptions::window_size` is the switch.

Fewer copies were not pursued. The storage thread needs roughly 1.3 s of processor time to store 840 MB twice, while
sending and receiving them takes 10 s on the real machines.
