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

The first estimate of the roofline was 11 s of detection and 1.7 GB into the spare at the 92 MB/s of a plain TCP copy, 29 s in all. **That was
wrong**: the plain copy had paid for new memory too. A profile on the spare, during a replacement of 38 s, showed where its one core went:

| Part | Seconds | Of which the first access to free memory |
|---|---|---|
| receiving and writing 1.7 GB | 16 | 7.0, for the page cache |
| from `MPI_Init` to stepping | 9.5 | 7.1, half for the state and half for the staging files |

These machines return free memory to their host within 2 s, and the next access costs 4.4 s per GB. They also evict page cache that has been idle for a minute or two.
So each change below either avoids new pages or keeps used ones.

All runs had 15 one-core machines with 8 ranks of 105 MB, and 3 spares: `coastal_model --grid 1280x768x200 --dims 5x3x8 --fields 8 --timeline`. A job lost
three machines by a cut and then had ranks killed, mostly during a save. Seconds from the fault until stepping, in the order of the versions:

| Version, cumulative | Lost machine | Rank crash afterwards |
|---|---|---|
| before (75f8efa), two jobs | 38, 40, 33; 32, 41, 33 | 3.2, 3.3, 4.0 |
| repairs written and shards read with `RWF_DONTCACHE`; spares allocate their staging files (ea1876b) | 27.0, 25.7, 27.6 | 8.0, 9.6, 6.3 |
| agents hold a reserve of the state's size from the ranks' exit until their start | 23.2, 26.0, 23.9 | 5.6, 6.7, 6.0 |
| uncached shards read with `O_DIRECT` (66c0740), two jobs | 24.4, 25.6, 22.3; 21.2, 22.4, 22.3 | 4.3, 6.2, 4.4; 4.7, 4.7, 6.1 |
| the reserve is taken after an interrupted save's files are deleted (8398e44) | 23.6, 22.9, 21.8 | 3.1, 6.2, 3.1, 6.5 |
| it is freed by the drops in free memory between polls (4447fac) | 23.4, 24.4, 22.8 | 4.1, 5.6, 2.8, 4.5, 5.0 |
| it is freed so that free memory keeps its level (4900160; saves began sooner) | 21.5, 24.6, 21.7 | 2.8, 4.7, 3.1, 3.0, 3.4, 2.6 |

The two jobs of the old version ran before and between the others, on the same machines. A third is left out: its first save was not confirmed before the faults.
By themselves, the uncached writes shortened the copy from 13-19 s to 7-10 s, and the staging files save 4.5 s.

A program with random, incompressible state needed 21.9, 30.1 and 28.0 s per lost machine at ea1876b, and 27.8, 25.7 and 22.4 s at 4900160. Its crash
two minutes after the save, when the machines had evicted the checkpoint, took 8.2 s before and 3.6 s now (one run each). The old version's 3 to 4 s in the table
thus depended on recent faults, which had kept the checkpoint in the page cache. I had published 2.4 s from one such run.

On 32 other machines, which nothing had been tuned on, the independent audit measured a890c22: crashes took 4.8, 3.0 and 3.2 s, and lost machines 20.9 and 26.9 s.
The margin for a crash is thin, and 105 MB per rank has not been restarted on 512 machines.

What the steps taught:

- **The first fix broke the other target.** It made crashes two to three times slower, and only a plan with both kinds of fault showed that.
- **Small uncached reads are slow.** Reading 1.7 GB took 1.1-2.9 s in calls of 256 KiB with `RWF_DONTCACHE`, 0.4-1.7 s in calls of 4 MiB, and 0.3-1.4 s with `O_DIRECT`
  in calls of 1 to 4 MiB. `POSIX_FADV_SEQUENTIAL` made it slower. `mincore` decides per block, so a cached shard is still read from memory.
- **Freeing the reserve at once is a race.** The ranks' exit starts the kernel's 2 s timer, which then expires just after the verification. I first blamed the
  memory zones; taking the reserve later, for that reason, gained nothing measurable.
- **A review found three hazards:** under `ulimit -v` the reserve, and a mapping of whole files for `mincore`, exhausted the agent's address space, and spares had no bound.
  Now there is no reserve under such a limit, one page is mapped at a time, and allocation stops when a quarter of the memory is left. A held reserve is
  freed if memory gets scarce later. The cgroup branch of that check has run only against mock files.
- **Application files must stay cached.** Read with `O_DIRECT`, an evicted file of 105 MB stalled every save for 86 to 170 ms, against 16 to 39 ms for a copy. They are read through the
  page cache again. A cached file costs 0.7 to 1.1 copies, except in the first save, which allocates its staging pages: 5 to 7 copies. These runs were on a loaded machine.

The costs:

- A shard that is not cached stays so until the next save. Each restart then reads three times the node's state from disk, which needs about 1 GB/s for the 5 s.
  Verifying a node's own shards through the page cache would suit a slow disk with cheap memory, and cost 3.7 s here.
- A spare holds twice a node's state.
- On one machine that keeps its memory, a restart of 8 x 105 MB took 389 ms (301-415) against 363 ms (356-383), in five alternating runs of 66c0740 and 75f8efa. Saves and restores did not change.

| Option | Why it is not used |
|---|---|
| write saves past the page cache too | Measured on 18 machines, a save delayed the steps by 21.6 and 21.0 s, against 16.9 and 23.9 s |
| `POSIX_FADV_DONTNEED` behind the writer, which older kernels have | One replacement: it left 230 MB in the page cache, and took 28.1 s against 25.8 and 23.7 s |
| send the lost replicas to other nodes than the spare | It would halve the copy, but membership relies on nodes I and I + 1 holding a shard |
| copy to the spare during the 10 s of suspicion | It needs links outside an epoch, and would load the network during every short pause |
| rebuild the replicas while the ranks run | The transfer saturates the spare's core, so the steps would lose that time instead |
| leave the replicas to the next save | Some shards would have one copy for minutes, which weakens P6 |
| skip the verification of files that this agent wrote | It would miss damage that the next disk loss makes fatal |

What remains of a replacement is 10.5 s of detection, 1 to 3 s of verification, 7 to 13 s for the copy, which is bound by the spare's processor, and 1.5 to 3 s for the ranks' start.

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
