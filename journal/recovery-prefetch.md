# Fetching lost shards during the verification

**Problem.** At full size the job stepped again 33 s after a machine's silence, of which the lease is 15.3 s. The recovery already began at the verdict, after 10.3 s, but in series: every node verified
twice its state on one thread, the slowest of 496 ended that round, the spare fetched its shards, and the repair then competed with the ranks' start.

## Design

| Option | Verdict |
|---|---|
| Skip or postpone the verification | It would miss damage that the next loss makes fatal, and the redundancy that the restart reports would be a guess |
| Fetch from unverified files and publish the shards | A refused attempt would leave shards without a commit record, which the selection takes as proof that a save was never confirmed |
| The same, but keep them as temporary files until the verdict of the verification (chosen) | The recovery decides from the same map as before. A failed prefetch costs only time |
| Fetch during the suspicion, from 5 s after the silence | Built later: `early-recovery.md` |

Damaged sources are harmless, because a rebuilt shard is checked against the commit record anyway. The extra round, which lists the files, runs beside the verification. A restart on survivors
takes the same path. Nothing here concerns the lease: no rank starts and no output file changes earlier than before.

The verification reads up to 8 files at once, and two on a single core, where one thread computes checksums while the other waits for the disk.

## Measurements

Four namespaces and a spare as in `save-pacing.md`, with 8 ranks of 105 MB each and the shards evicted from the page cache. All five share one disk of about 1 GB/s. Seconds from the cut:

| Version | Restored | End of the fourth step |
|---|---|---|
| b15c303 | 20.0, 21.9 | 36.2, 38.4 |
| prefetch, parallel verification and a paced repair | 19.4, 19.8, 18.5 | 30.0, 30.4, 29.1 |

These runs were not alternated. In the last one the spare received from 10.7 s to 14.9 s, so within the lease. The survivors' verification ended at 16.0 s and the restore took 2.5 s,
both bound by the common disk. Separate machines have a disk each, and the slowest of 496 should make the gain larger there.

The fetcher copied each piece with `std::ranges::copy`, which GCC 12 compiles to a loop over bytes at about 1 GB/s. That was fixed after these runs.

At full size, plain TCP needs 5 to 6 s to bring 680 MB to one core, and the ranks' start took 1.5 to 3 s on 15 machines. That predicts 18 to 21 s. It has not been measured.

One run on 32 real one-core machines without a spare, with `--checkpoint-pacing 0` and before the fix of the copy: 33.4 s from the last step until the job resumed.
