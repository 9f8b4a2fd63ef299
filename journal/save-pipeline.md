# The processor time and the syncs of a save

**Problem.** A save cost 2.1 to 2.9 ns of processor time per byte on one thread per node, and a small one took 22 to 41 times one `fsync`.

## Where the time goes

Four nodes on four cores over loopback, 100 MB each, with the AVX-512 encoder. Of 3.5 ns per byte of state:

| Part | ns |
|---|---|
| reading the staging file and the sockets | 0.43 |
| clearing new pages, for sockets and the page cache | 0.40 |
| five checksums, and the page hashes | 0.35 |
| copies into the stripe and the link's queue | 0.34 |
| compression | 0.20 |
| parity | 0.08 |
| the rest, almost all in the kernel: TCP, the page cache, ext4 | 1.7 |

The scalar encoder took 0.53 ns in a profile of ten nodes. No other pass of the agent is worth more than a tenth, and on the real one-core machines the network alone costs 9 ns.

## What was tried

A quiet machine of 32 cores, with the `checkpoint` and `steps_during_save` programs. Three alternating runs of the version before and of commit 57b182f, which has all of these changes:

| Case | Before | With them |
|---|---|---|
| 10 nodes of 200 KB: ms until confirmed | 38.5, 39.8, 45.8 | 26.1, 23.9, 30.6 |
| 4 such nodes | 13.5, 14.9, 13.7 | 12.9, 10.5, 13.0 |
| 2 nodes of 800 MB, in memory | 3,194, 1,643, 1,645 | 2,097, 1,738, 1,747 |
| the same on disk | 1,551, 1,504, 1,448 | 1,765, 1,529, 1,679 |
| its ns per byte | 1.7, 1.7, 1.6 | 2.6, 2.2, 2.4 |
| 10 nodes of 100 MB, in memory: ms | 414, 403, 374 | 350, 321, 355 |
| steps of 75 us on all cores: seconds lost per save | 0.42, 0.39, 0.42 | 0.54, 0.51, 0.55 |
| resuming 2 nodes of 1.6 GB from one disk, s | 2.06, 2.05, 1.71 | 1.71, 1.49, 2.00 |

**Batches that end together share their syncs (kept).** Their files start their write-back together and are synced in parallel, and the group has two directory syncs instead of two per batch.
A small save still takes about 7 times one `fsync`: two groups, the commit record and the marker follow each other.

**A pipeline of three threads (removed; commit 025b55d has it).** One thread read blocks, one wrote the node's own shards, and the storage thread encoded and sent. I expected 1.6 times the speed.
Dense nodes gained nothing, the processor time grew by a third, and short steps lost more. The likely cause, not profiled: the storage thread keeps both directions of the sockets and the writes of the fragments,
which are most of the work, and now gets each block from another core's cache. To scale, a node needs several lanes that each do everything for a share of its ranks, with their own links and fragment sets.

**`O_DIRECT` (not built).** In a separate program, writes of 2 MiB cost 0.11 ns per byte against 0.43 through the page cache, and writes of 256 KiB 0.29. That would save a fifth. But they block for the disk's
1 ns per byte, in the idle time that a paced save must use, so they need asynchronous submission first.

## Lanes

A lane takes a range of ranks through all stages on one thread, with its own connections, and writes what the same lane of other nodes sends. Its fragments are a set of their own, which the readers already supported.
The storage thread still syncs and publishes all files together, so the fencing of directories is unchanged, and it blocks when a lane does, so the detection of hung disks is too.
Lanes start at the first save that needs them. A semaphore admits as many at once as cores are idle; without it, one idle core would have let eight threads displace ranks.

A quiet AMD EPYC of 32 cores, random data, three alternating runs:

| Case | One thread | Lanes |
|---|---|---|
| 2 nodes of 32 ranks and 1.7 GB, in memory: s until confirmed | 9.89, 3.11, 3.24 | 0.75, 0.72, 0.73 |
| its ns of processor time per byte | 5.9, 1.9, 1.9 | 2.9, 2.7, 2.9 |
| the same on one disk: s | 7.46, 6.83, 7.37 | 6.86, 2.31, 7.19 |
| its ns per byte | 2.0, 1.9, 1.8 | 3.1, 2.8, 2.7 |
| steps of 75 us on all cores, 4 nodes of 840 MB: s lost per save | 1.34, 1.36 | 0.43, 0.43, 0.49 |
| a step before; during the save, ms | 0.15; 1.2 and 0.17; 1.9 | 0.15; 3.6, 0.15; 3.8 and 0.18; 5.6 |

The first run of one thread was disturbed, and has no figure for the short steps. The disk took 6.7 GB per save, at about 1 GB/s in five runs of six, so it hides the gain.
Two nodes of 128 ranks and 6.6 GB, in memory, confirmed their first save after 10.2, 3.9 and 3.1 s with lanes, at 11.3, 3.5 and 3.1 ns per byte. The first run was the machine's first use of that memory. One thread was not timed there.

**The processor time per byte rose by half.** I did not profile that; sixteen threads share the memory and the kernel's allocator. With one thread, a profile of ten nodes had 36% in writes to the page cache,
19% in reads of the staging files, 26% in the sockets, 8% in checksums, and 10% in compression and parity. So what stands in the way is the kernel's copies: `O_DIRECT`, and huge pages for the staging files, are next.

**Short steps are slower during the save than before, and the job loses a third as much.** Ranks that use every core lose what the save takes from any one of them. A ratio of 1.2 would need a save that runs a sixth
of the time. That loses at least the same seconds, and with many nodes far more, unless all pause at the same moments. So the lost seconds are the measure, and their limit is the save's processor time over the cores: 0.2 s here.

The ratio of 25 to 32 follows from the thread count. The benchmark's saves come back to back, so their deadline is short, and after it 4 nodes run 8 lanes each on the 32 cores of the ranks. A limit on the lanes would bring
back the ratio of 8 to 11 of one thread, together with three times the lost seconds. It was left as it is.
