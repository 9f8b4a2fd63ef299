# Storing only the pages that have changed

## Problem

Every save sent and wrote the whole state. An image is 4 to 13 times a model's restart file, much of it constant, and carried output files were sent again at each save.

## Designs

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Difference shards that refer to earlier checkpoints | Retention, rollbacks, the archive and the user's `rm -r` would all have to know the chain, and an old directory without a commit record already means something to a recovery |
| Stripes at fixed positions, whose unchanged fragments the holders keep | Compression moves every later byte of the stream, and so does a zero page of an image that becomes nonzero. One changed page costs a stripe of 2 MiB |
| Whole own shards, and differences only for the holders | No reader changes, but the own disk and the archive gain nothing, and a growing file costs quadratic writes |
| A content-addressed store of pages | A second store, with its own holders, repair and garbage collection |
| Layers in the checkpoint's own directory, shared by hard links (chosen) | The file system counts the references, so no deletion changed. A layer is a set of shards with fragments, so verification, rebuild and repair only gained a loop |

An extent names bytes of a file and not of an earlier shard, so a read has no chain. Layers are kept only within an attempt. Their placement and holders are then the present ones,
and no index has to be stored. The price is one whole save after each restart or move.

Pages are found by a 128-bit hash at any position. Soft-dirty bits would miss pages that are rewritten with the same values, and serve only images. A shard's own checksum still covers
the assembled bytes, which the restore of a program's own save verifies.

## Dead bytes

After the second save of a half-constant state, the base is the whole first shard, and a restart reads 1.5 times the state. Writing the constant half to a base of its own cures that,
but costs one whole save, so it waits for 8 saves. Below 40% the same happens at once: that save is no larger than a whole one, and the later ones gain. None of the thresholds was tuned.

Two checkpoints can take 2.6 states, and the manual promises that three suffice for a save. So a save that lacks space then evicts the earlier checkpoint. I first added that only after a confirmation;
the whole save that follows a restart needs it too.

## Damage

Before, each save wrote fresh files. Reading every kept file would cost 2.1 states of disk reads to save 1.1 of writes, so a node compares only sizes and modification times, and writes each layer again after 64 saves.
The archive has no redundancy and is off the critical path, so it does read a file before it links to it.

The first version compared a file's time with that of the commit record beside it. The simulation's first seed corrupted both, and the save kept the damaged fragment. A node now remembers the time.

## Results

Four nodes of one rank with 105 MB on three loaded cores, over loopback. CPU time is that of all agents.

| State | Sent per save, MB | CPU time per save, s |
|---|---|---|
| images, half constant | 632, then 316 eight times, 632, 315, 316 | 1.72, then 0.92 to 1.03, 1.53, 0.84, 0.98 |
| images, a fifth constant | 632, 632, then 505 | 1.63, 1.68, then 1.38 to 1.43 |
| own saves, half constant | 630, then 315 | 1.45, then 0.68 to 0.79 |
| own saves, constant | 630, then under 1 | 1.67, then 0.07 to 0.14 |
| own saves, nothing constant | 630 | first 1.54, 1.71, 1.72; later median 1.44 |
| the same with b15c303, alternately | 630 | first 1.39, 1.41, 1.46; later median 1.42 |

The last two rows are equal because a save first hashes a sample of 1/32. The first save of an attempt hashes everything, beside the transfer.

The storage and archive simulations with such states passed 4,000 seeds each: 198,000 confirmed saves, and 12,600 recoveries of layers from damaged disks.

## Whole images beside a large file

Under load, 21 of 76 later images of a job with a carried file of 261 MiB, mostly zeros, were whole. The table had only the first page of each hash, and a match needs two pages. So when the first zero page of
the previous shard stood alone, no run of zeros could be found, and the file matched only while the process image before it kept its size. A freeze beside a temporary buffer changes that size. The table now has
pairs of pages, each at its longest run: 0 of 116 were whole. The sample had a similar defect, found by reading: it counted pages from the start of the shard, so two samples of a part that had moved had no page in common.

## Not done

- A save reads and hashes the whole shard, also a carried file that is known to be unchanged. The shard's checksum would have to follow from the pages' hashes.
- The hashing uses one thread, although the pipeline has several.
- Pages are not shared between ranks, and a base that a repair has re-encoded is not reused.
- No run on separate machines, NFS or Lustre. Where `link` fails, each save is whole.
