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
