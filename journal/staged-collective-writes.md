# Collective writes through the node's shared memory

## Problem

With messages from every rank to the aggregators, each rank must run for each window: it answers a clearance, and the window waits for the slowest. 400 MiB on an idle machine of 32 cores took
468 ms (tiles) and 712 ms (pieces) on 1,024 ranks, against 117 ms for plain writes. At the target size a rank of an unstructured mesh sends 4,096 messages of 512 bytes.

## The limit

ext4 serializes buffered writes on the inode lock, so the limit is one writer. 400 MiB to a new file, in ms, three runs each on 4 cores of a loaded EPYC (Linux 7.3), with a copy into a cached buffer first:

| Method | 1 thread | 4 threads |
|---|---|---|
| `pwrite`, 1 MiB | 137-151 | 130-136 |
| `fallocate` of each MiB, then `pwrite` | 97-122 | 76-97 |
| the same, 4 MiB | 116-121 | 131-145 |
| `fallocate` of all, then a populated mapping of 1 MiB | 1,474-1,586 | 498-653 |
| the same, 2 MiB with `MADV_HUGEPAGE` | 143-160 | 87-99 |

Mappings are erratic, and no faster at their best. `fallocate` of exactly the written range leaves no hole allocated, so every write from 512 KiB on ext4 now uses it.

A fresh page of the memory file costs 4.4 µs, its mapping by a reader 1.8 µs, and freeing it 1 µs under a lock. Staging all 400 MiB at once would so cost more than the write.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| What is shared | two slabs per rank, with its messages as they would be sent | the window itself: with scattered pieces every rank faults in every page, 8 million entries for 1,024 ranks and 32 MiB |
| Lifetime | one range per node, kept for the job | a range per file: by the costs above 20 to 30 ms for each, and a blocking setup in `MPI_File_open` |
| When a slab is complete or free | the reduction that plans the next batch | counters in shared memory: a second way to wait, outside the failure and deadlock handling |
| Length of a batch | up to the lowest offset at which any rank's slab is half full, and one window per aggregator at least | a fixed length: sparse files would take a batch per few bytes |
| Uneven data, a slab in use, no address space | the rank's own messages, which reads need anyway | waiting for the slab: two files' writes that ranks start in different orders would deadlock |
| Other nodes | up to 8 ranks join the node's messages for a window, to 128 KiB. Ranks whose parts average 32 KiB send them themselves | |

A single block now takes 8 bytes of description instead of 16.

## Measurements

An idle machine of 32 EPYC cores (Linux 6.18, ext4), in ms for tiles / pieces; each is the median of at least three writes in one job. Plain writes took 90 to 99.

| Ranks | Variant | Time |
|---|---|---|
| 24 | 1, 2, 4, 8 aggregators | 142 / 211, 81 / 115, 101 / 98, 94 / 96 |
| 24 | 4, without `fallocate` | 121 / 112 |
| 1,024 | 4, 8, 16 aggregators with windows of 2 MiB | 274 / 174, 131 / 152, 139 / 137 |
| 1,024 | 8 with windows of 1 and of 4 MiB | 127 / 157, 126 / 133 |

On 1,024 ranks the open and the view take 5 to 20 ms, and the first write of a job 75 ms more than later ones, for the slabs' pages.
In these runs nothing was written between two batches, while the ranks reduced and the first window was filled. Now the I/O thread writes each aggregator's last window during that time.
That was mostly **a wrong guess.** Three alternating runs on 1,024 ranks with 16 aggregators gave 149-154 / 133-135 with it and 136-157 / 140-152 without, and no difference on 24 ranks.
It stays because it lets the exchange overlap the writes of a slow file system, which was not measured.

The final code beside the code before this design, alternately in `make benchmark`, three runs each:

| Ranks | Before | After | Plain |
|---|---|---|---|
| 24 | 127-151 / 123-139 | 87-95 / 100-101 | 93-106 |
| 1,024 | 437-506 / 595-649 | 144-159 / 148-166 | 94-118 |
| 1,024 on 8 virtual nodes, one run | 342 / 378 | 220 / 273 | |

From Fortran (`mpi_f08`, a subarray type, 24 ranks) four writes took 103, 84, 90 and 81. The halo, which uses no file, took 13.9-16.5 µs against 12.7-15.9 (small) and 1,232-2,141 against 1,334-1,857 (Juno's) on 32 ranks.

## What stands in the way

- **1,024 ranks take 1.45 to 1.55 times plain writes.** 24 ranks take 85 to 90 ms, which is the writer. The open, the view and the close add 7 to 24 ms of reductions among 32 processes per core.
  The rest is probably the 7 batches, in each of which every rank runs and then yields for 2 ms on the aggregators' cores: in a profile on 4 cores, yields and context switches had a fifth of the samples.
  A wait that sleeps at once is the next thing to try. Neither peer finished this case within 25 s, its start included, so the ratio to them has no exact figure.
- **A collective write of 64 bytes takes 1.34 times Open MPI's time** (5.3 against 3.9 µs). The `pwrite` takes 1.65 µs, and the rest is two reductions by messages. The second one shares errors and
  makes all data visible, which the manual promises. Reductions in shared memory would take one of a rank's 8 regions for each open file.
- **Independent ranges of 512 bytes take 2.7 times MPICH's time** (16 against 5.9 ms): 16,384 calls of `pwrite`, which the inode lock serializes at 1 µs each. A mapping is no faster, since both ranks populate
  all 4,096 pages. MPICH rewrites the holes, which loses a concurrent write that takes no lock. A `pwritev` whose holes point into a mapping of the file would be atomic against other writes,
  but not against stores through a mapping, so it was not built.
- Reads still use messages from every rank.
