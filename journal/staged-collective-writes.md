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

## Random accesses and faults

A program draws accesses to three files from a seed: ranges of 1 byte to 2 MiB that are regular or random, with holes, overlaps, idle ranks and one rank that has most of the data. It uses blocking, split, nonblocking,
independent and atomic calls, random hints, noncontiguous buffers, and three orders of the ranks, and starts the files' nonblocking writes in a different order on each rank. It also reads, resizes, syncs, closes and deletes.
Each rank has a copy of every file in memory, and compares its share with `pread` as soon as a collective write returns, without a barrier.

| Condition | Jobs | Result |
|---|---|---|
| 3 to 48 ranks on 1 to 5 nodes, through the agents and direct links | 11 | every byte is right |
| a full tmpfs of 7 MiB; a full ext4 of 10 MiB | 6; 7 | 192 failed writes, all `MPI_ERR_NO_SPACE`, and on all ranks if collective. Every write that succeeded is in the file |
| a file system that reports Lustre's type, with random short writes, `EINTR` and `EIO` | 10 | the same for 106 writes with `MPI_ERR_IO` |
| five faults at random moments, of: a killed rank, a lost node, a drain, a stop and a resume | 24 | the files equal an undisturbed run's |

**One bug.** In one of those 24 jobs a drain was refused: a file "has 1898101 bytes, but had at least 3030132 when the image was taken". Each rank records the sizes of its files when it freezes. Rank 0 froze a moment later,
and had truncated the file in `MPI_File_set_size` meanwhile. The same race made a confirmed image unrestorable, which a test with a delayed freeze shows.

| Option | Verdict |
|---|---|
| record no size while the rank is within `MPI_File_set_size` | chosen: the truncation lies between two agreements, so every rank that could record the old size is in the call |
| bound the size by the position, as for input files | loses the check for every file that is written with `pwrite` |
| hold off the freeze during the call | the call waits for ranks that are already frozen |
| check the sizes again once all nodes are frozen | also covers a plain `ftruncate`, but adds a step to the freeze. Not built, so that case is a known issue |

## NEMO with XIOS 3

NEMO 5.0 GYRE on 62 x 42 x 31 points, 240 steps, with 2 model ranks and 4 servers. It writes daily means as `one_file` through netcdf-c 4.9.3 and parallel HDF5 1.14.5: 964 collective writes per server.
The reference is the same source built with MPICH 5.0.2, netcdf-c 4.10.0 and HDF5 2.2.0, over libfabric, since it crashed over UCX's shared memory. The comparison covers every value of the 11 NetCDF files that hold no timings, at full precision.
Three calls were removed from both builds: the two that [XIOS 3 rejects](one-sided.md#outside-tests), and `set_mooring`, which takes minutes in an unoptimized XIOS and defines only unused output.

The faults come on 3 virtual nodes with an image every 3 s. A wrapper of `pwrite` in a server stops after half of a window that also has other ranks' data, and the fault follows then. The server's node has a second server, so it stages.

| Run | Collective write | Result |
|---|---|---|
| one node | | equal |
| the node is killed, with a spare | 31 | equal, from image 3 |
| the same without a spare | 931 | equal, from image 20 |
| the node is drained | 436 | equal; the ranks stood still for 0.53 s |
| the same three after the fix of `MPI_File_set_size` | 108, 750, 650 | equal |

The first drain was refused, because the wrapper was preloaded behind the file journal and so waited within its `FreezeHold`. Linked into the server, it comes first.

## What stands in the way

- **1,024 ranks take 1.5 to 1.6 times plain writes** (146 and 157 ms against 99). The guess was that the 7 batches, in each of which every rank runs and yields, leave the file idle.
  **That was wrong.** A build that records the start and end of each write of the aggregators, and the phases of rank 0, gave these ms on the idle machine, as the range of three jobs.
  These jobs ran for twice as long as those above, which probably explains their lower medians: the first write allocates the slabs.

  | Phase | Tiles | Pieces |
  |---|---|---|
  | open and view | 6-8 | 7-8 |
  | from the call to the first `pwrite` | 7-9 | 12-14 |
  | some aggregator is in `fallocate` or `pwrite` | 100-103 | 103-110 |
  | none is, between the first and the last | 0-1 | 0 |
  | the last reduction | 1-2 | 1 |
  | close | 6-7 | 6-7 |
  | all, on the slowest rank | 125-135 | 136-165 |
  | plain writes | 96-106 | |

  The writer is never idle, and as fast as plain writes. The excess is 20 to 30 ms before and after it, in which 1,024 processes on 32 cores must each run for every agreement, and pack the first batch.
  Fewer agreements in the open and the close would have to remove nearly all of their 14 ms. These variants ran in the same jobs' turn, and none was kept:

  | Variant | Tiles | Pieces |
  |---|---|---|
  | ranks that do not aggregate sleep at once | 122-131 | 131-138 |
  | all ranks do | 125-128 | 134-145 |
  | slabs of twice the size, so 4 or 5 batches | 126-127 | 143-154 |
  | the first variant with a shortest first batch | 121-130 | 130-142 |
  | that with the larger slabs | 116-124 | 134-141 |

  The first gains 5 to 10%, does not reach 1.2, and needs a switch from a task to the wait loop of every call.
- **The peers give no ratio on 1,024 ranks.** Within 105 s, MPICH did not reach its first write in either pattern, and Open MPI began a write of tiles but did not finish it. When it began was not recorded,
  so "twice as fast as the better peer" is not shown there. On 24 ranks Libra is 3.2 times as fast for tiles, and 12 times as fast as MPICH for pieces.
- **A collective write of 64 bytes** took 1.34 times Open MPI's time on one machine (5.3 against 3.9 µs), and the same time on another (3.9). The `pwrite` takes 1.5 µs, and the rest is two reductions by messages. The second one shares errors and
  makes all data visible, which the manual promises. Reductions in shared memory would take one of a rank's 8 regions for each open file.
- **Independent ranges of 512 bytes take 2.9 times MPICH's time** (15 against 5.2 ms): 16,384 calls of `pwrite`, which the inode lock serializes at 1 µs each. Seven of the profile's first eight entries are in the kernel,
  led by the copy, the page lookup and `ext4_block_write_begin`, and the eighth is `pwrite` itself. A mapping is no faster, since both ranks populate
  all 4,096 pages. MPICH rewrites the holes, which loses a concurrent write that takes no lock. A `pwritev` whose holes point into a mapping of the file would be atomic against other writes,
  but not against stores through a mapping, so it was not built.
- Reads still use messages from every rank.
