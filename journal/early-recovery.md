# Recovering before the verdict

**Problem.** On 496 one-core machines with 8 ranks of 105 MB and images, the ranks ran again 34.5 s after a loss with a spare, and 65.6 s without. The lease is 15.3 s.

## Where the time went

Seconds since the loss, from `LIBRA_PHASE_LOG`, at 1fd83ebc. Half of the machines / 90% / the last one.

| Phase ends | With a spare | Without | Why the last was last |
|---|---|---|---|
| verdict | 10.7 / 10.7 / 10.8 | 10.4 / 10.5 / 10.5 | the failure timeout |
| plan | 19.6 / 19.6 / 19.7 | 28.6 / 28.6 / 28.7 | see below |
| verification | 21.9 / 22.3 / 23.2 | 30.4 / 30.8 / 34.7 | without a spare, the machine that also fetched |
| fetch, on one machine | 30.1 | 34.4 | one core receives 840 MB; the spare was a slow host |
| repair | behind the ranks | 61.4 / 61.5 / 61.5 | `restart-on-survivors.md` |
| rollback of 3,960 files | 31.0 | 61.8 | |
| restore | 32.2 / 33.0 / 34.5 | 63.3 / 63.8 / 65.6 | slow hosts; the one with two nodes |

Almost all machines waited almost all the time, and only the rollback needs the lease.

## Changes

| Change | What it gains by itself |
|---|---|
| The coordinator decides once for all seals | It merged the results of all nodes again for each seal, with their reports. With 496 virtual nodes and `--report`, verdict to plan fell from 4.5 s to 1.1 s (one run each; in the second, the loaded machine also delayed the verdict by 3 s) |
| Restorers load anonymous memory during the lease, and open files only after the rollback | 16.2 s to 15.5 s below, one run each. The rest of a restore takes about 0.1 s |
| Verification and fetch begin at the suspicion, after 5 s | Storage was ready at 10.9 s instead of 14.3 s, and the ranks ran at 15.1 s instead of 15.5 s |
| Ranks with an image get 1 s of grace after the loss of a node | Not measured. A rank that computes sees the error only at its next call |

My first guess for the gap before the plan was such a rank on a slow host. But the steps before both losses took 3 to 5 s, and 61 machines needed only 0.5 s. That pointed to a cost that is quadratic in the
node count. The explanation has not been confirmed on the real machines.

| Option | Verdict |
|---|---|
| Verify only the own shards before the start, and the fragments later | It halves the reads, but the redundancy that a restart reports would be a guess. The time before the verdict is free, so all files are read then |
| Restore from the copy that the last image left in memory | It is freed when memory is scarce, overwritten during a save, and missing on the host that matters |
| Early shards as copies in the recovery's map | A wrongly predicted host would count as redundancy. They stay outside it, and are only renamed into place |
| A prediction by each spare | It would repeat the planner's rules. The coordinator runs the planner on the suspects, and sends each host its ranks with the poll |

A verified file counts for a minute, while its size and time are unchanged, and only until a recovery ends. Otherwise damage that a rank meets would be skipped by each restart.

## Measurements

Hosts are network namespaces, each on one core of a machine at a load average of 300 to 540, with one disk for all. Four nodes of 8 x 105 MB and a spare, with the shards evicted from the page cache.
Seconds from the cut until the ranks run, alternately; the old version already had the earlier start on the survivors.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| before | 20.6 | 20.3 | 17.5 |
| now | 15.7 | 15.6 | 15.7 |

Single runs on four shared cores:

| Case | Ranks run | What stands in the way |
|---|---|---|
| 3 nodes of 128 ranks and 1.6 GB, and a spare | 16.0 s | |
| 4 small nodes without a spare | 16.8 s | The host was rerun afterwards, and a move gave it its node back 15 s later |
| 5 nodes of 840 MB and one spare; a second loss 12 s after the first | 40.1 s after the second | The shards were rebuilt at 15.0 s. Both losses were in the only group of the code, so the ranks waited 23 s for the repair |
| 2 nodes of 128 ranks and 6.4 GB, and a spare | 55.3 s | One thread fetched until 30.5 s, at 0.26 GB/s. The repair took 20 s, since two nodes tolerate one loss, and the restore 4.2 s |

## Dense nodes

A profile of a loss among 4 nodes of 3.2 GB, in memory and on a heavily loaded machine: the spare's storage thread used about 1.5 ns per fetched byte, and never more than 40% of a core. Writes were its largest part, then
the sockets, the checksums and the decompression. At that rate one thread fetches 6.6 GB in about 10 s, which is the time between the suspicion and the end of the lease. So the 0.26 GB/s above were probably the
machine's load and its one disk, and the fetch stays on one thread.

On 10 real machines of eight cores with 128 ranks of 26 MB, a loss 20 s after a drain took 59 s: 10 for the verdict, 9 for the fetch, 36 for a repair before the ranks' start, and 3 for the rollback.
The ranks wait for a repair only if the checkpoint tolerates no further loss, and that repair ran on one thread. **It now uses the lanes of a save.** Its gain was not measured. For a save in memory they gave four times the speed,
but **on those machines the link is what stands in the way:** plain TCP gives 119 MB/s there, and the repair sent about 100 MB/s. The lanes can gain only on a faster network.

## Not done

- The fetch runs on one thread. Dense nodes need one per set of fragments, as a save has.
- A rank with a wrapper process loads its memory only after the rollback, since the tree's shared files are opened before it forks.
- A host gets no early start on a second loss while the first recovery is still running, because no node has a checkpoint to serve yet.
- The planner does not know which spare is slow.

## Checks

The outside history audit ran each of its 155 scenarios once, twice over, without a violation. Two scenarios miss their trigger, since a spare now replaces a full disk before any save fails.
In the first round one more ended with an error of the audit, which found no started rank on the node that it chose; it passed in the second.
