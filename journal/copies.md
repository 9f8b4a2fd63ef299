# Copies between ranks of one node

**Problem.** With two plain copies through shared memory, Juno's faces took 1.9 ms per step on 32 ranks, the same as the peers:
0.7 GB/s per core, although one core copies 28 GB/s.

All figures are µs per step on an idle 32-core virtual machine (AMD EPYC, 512 KiB of L2 per core).

## The limit of each method

A throwaway program moved the faces without any library: bound processes, one flag per face, and a counter as the barrier. Two runs:

| Method | 8 ranks | 32 ranks | 256 ranks |
|---|---|---|---|
| write and check the faces only | 49, 65 | 90, 82 | 5,379, 5,478 |
| two copies, `memcpy` | 575, 653 | 1,758, 1,653 | 26,012, 23,684 |
| two copies, the first non-temporal | 342, 291 | 1,284, 1,409 | 21,092, 22,271 |
| two copies, both non-temporal | 714, 500 | 1,989, 1,990 | 21,022, 20,177 |
| two copies through a ring of 2 x 32 KiB | 619, 748 | 2,292, 2,275 | 21,983, 20,468 |
| `process_vm_readv` | 569, 929 | 1,539, 1,622 | 19,115, 16,872 |
| `process_vm_writev` | 677, 695 | 1,619, 1,711 | 18,048, 16,186 |
| one copy out of a shared send buffer | 412, 743 | 1,148, 1,555 | 18,383, 17,135 |
| one non-temporal copy into a shared receive buffer | 392, 348 | 1,131, 926 | 12,776, 13,287 |

Small faces with two plain copies took 5.7, 17 to 18.5, and 105 to 174. Huge pages changed nothing consistently.

I expected the copy count to decide. It does not while each rank has a core: moving a modified line between core complexes is
the cost, and two copies through memory beat one copy between caches. With 256 ranks the memory bandwidth is the limit, and the
copy count matters. The last row needs the program's buffers in shared memory. Remapping them behind the program's back would
change what `fork`, `munmap` and `MADV_DONTNEED` do, so it was not built. Twice the peers' speed is out of reach of every other row
at 32 and 256 ranks.

## In Libra

Each change alone, switched at run time, three runs:

| Change | Case | Without | With |
|---|---|---|---|
| non-temporal stores, chosen by measurement | 8 juno | 526, 385, 624 | 335, 253, 245 |
| | 32 juno | 1,724, 1,627, 1,779 | 1,269, 1,028, 1,179 |
| | 32 datatype | 1,621, 1,698, 1,632 | 1,246, 1,187, 1,315 |
| the same from 1 KiB instead of 16 KiB | 32 small | 23.4, 21.4, 21.0 | 29.5, 16.6, 14.7 |
| chosen by measurement instead of always | 8 juno | 468, 366, 356 | 335, 253, 245 |
| `process_vm_readv` when oversubscribed | 256 juno | 23,085, 22,747, 22,740 | 19,912, 19,558, 20,013 |
| `prefetchw` of the slot after next | 8 B messages between core complexes, million/s | 4.7, 4.8, 5.0 | 10.1, 10.0, 9.9 |

The slot prefetch costs about 0.06 µs of 8-byte latency between core complexes (0.41 to 0.47), and nothing measurable in a halo
step. A direct read is chosen only for nonblocking sends: a blocking one would wait for a receiver that may be sending too.

**No gain, removed:** prefetching a payload at the receiver; `prefetchw` of the next payload at the sender; `MADV_COLLAPSE` of a
strided array; keeping the gather of strided data out of the timed trials. Always using non-temporal stores was about 7% faster than
choosing for strided faces on 256 ranks, where the sender's time does not show the saved memory traffic.

**A 1 MiB allreduce on 32 ranks** took 2,246, 1,738, 1,843. Merging in private memory alone made it slower (3,371, 2,263, 3,023);
with the members' buffers written by the measured kind of store it takes 2,190, 1,301, 1,695, and on 8 ranks 529, 473, 515 instead
of 515, 637, 591. Rounds of 64 KiB or 1 MiB instead of 256 KiB, and a single combiner for 8 bytes, gained nothing.

**Matching.** Hashing a posted receive cost 480 of the 1,980 instructions of a message. New receives are now only listed, and are
hashed once a search has passed 8 of them. Its gain in time was not measured by itself.

## A second machine

The rest of this entry is from a 32-core virtual machine with Zen 5 cores (1 MiB of L2, 4 KiB pages). Its cores lie in
about eight core complexes of 1 to 10 cores each, which the host rearranges within seconds. Two runs of one binary differ by
up to 2x, so most variants alternated within one job, 6 to 10 times each. Such a figure is the median step in µs, with the
quartiles in parentheses.

### The limit of each method

Pairs of processes exchange 1.25 MiB, the bytes of Juno's six faces, without a library. Three runs:

| Method | 8, one complex per pair | 8, across complexes | 32, 14 of 16 pairs in one | 32, across |
|---|---|---|---|---|
| write and check only | 53-60 | 48-56 | 81-102 | 89-131 |
| two copies | 131-137 | 323-330 | 414-643 | 1,012-1,134 |
| two copies, the first non-temporal | 362-366 | 307-319 | 766-784 | 785-910 |
| `process_vm_readv` | 212-223 | 656-667 | 615-627 | 1,224-1,401 |
| one copy out of a shared send buffer | 95-106 | 527-534 | 409-438 | 1,141-1,491 |
| one copy into a shared receive buffer, best kind of store | 95-99 | 284-294 | 225-391 | 693-816 |

Placement decides, and the slowest pair sets the step. Even one copy saves only 10% across complexes and 28%
within one. It needs the program's buffers to come from a shared `MPI_Alloc_mem`, which a child of `fork` would then share
with its parent. That was not built: programs that call `malloc` gain nothing from it.

With 256 ranks, each of 32 processes played 8 ranks and moved only the 512 KiB faces, 84% of the bytes. One run:

| Schedule | `memcpy` | Last copy non-temporal | `process_vm_readv` |
|---|---|---|---|
| write and check only: 4,674 | | | |
| one copy, after all faces are written | 7,172 | 6,687 | 16,188; 6,347 with huge pages |
| two copies through 32 KiB per face | 9,671 | 7,765 | |
| two copies through memory | 9,092 | 10,295 | |
| two copies, both right after the face is written | 7,914 | 5,385 | |

The last row needs the receiver to run at the moment when the sender calls `MPI_Isend`. The limit for a library is the
third: 9,200 for all six faces, and 1,200 to 1,500 more for strided x faces. A timeline shows cores busy for 5 to 13 ms of a
13 ms step, so the busiest complex sets the step. One core reads memory at 10 GB/s and writes it at 13 GB/s, or at 24 GB/s with
non-temporal stores; no prefetch distance, TLB warm-up or interleaving of four pages was faster than `memcpy`.

### More ranks than cores

Open MPI won the strided case because its short pipeline stays in the cache, while Libra wrote whole faces to the mailbox, and
so to memory and back. Each row adds one change:

| Change | 256 juno | 256 datatype | 8 juno on one core |
|---|---|---|---|
| `process_vm_readv` for contiguous faces (commit 07e378a) | 11,266 (9,075-13,513) | 13,782 (10,781-18,164) | 2,959 (2,572-3,571) |
| eager instead | 11,879 (9,686-13,690) | 11,807 (9,988-16,445), the same code | 2,309 (1,772-2,981) |
| at most 64 KiB unread per pair | 12,503 (11,682-13,521) | 11,221 (9,833-12,629) | 2,846 (2,485-3,015) |
| non-temporal unpacking | 10,403 (9,427-11,261) | 9,299 (7,724-10,176) | 2,369 (2,221-2,565) |
| that as one fragment instead of two | 10,183 (9,294-11,655) | 8,491 (7,656-9,901) | |

Pinning 4 KiB pages costs more than a second copy, so cross-memory attach was removed. It remains the faster method for buffers
on huge pages, and was 13% faster than plain copies on the first machine, where the new method has not been measured.

Non-temporal unpacking pays only once the messages of all ranks exceed the cache:

| Case | Neither | Pacing | Non-temporal unpacking | Both |
|---|---|---|---|---|
| 64 juno | 2,708 (2,530-2,985) | 2,568 | 2,737 | 3,064 (2,986-3,336) |
| 128 juno | 7,111 (6,345-8,023) | 7,212 | 6,513 | 6,418 (5,944-7,622) |
| 256 juno | 14,046 (12,981-16,574) | | 12,343 | 11,224 (9,839-11,948) |
| 256 juno, on a busier host | 17,049 (15,210-18,617) | 17,383 | 15,804 | 15,725 (13,289-19,858) |
| 64 datatype | 2,165 (1,967-2,358) | 2,198 | 1,798 | 1,653 (1,552-1,825) |
| 128 datatype | 6,628 (5,329-8,172) | 6,723 | 5,001 | 4,734 (3,327-7,060) |
| ring shift of 512 KiB, 64 ranks | 418 (302-505) | 447 | 862 | 1,172 (1,135-1,216) |
| 128 ranks | 1,395 (1,230-2,106) | 1,152 | 1,688 | 1,905 (1,816-2,140) |
| 256 ranks | 4,776 (3,960-6,631) | 5,243 | 5,341 | 5,188 (4,163-5,675) |
| ring shift of 1 MiB, 128 ranks | 4,913 (4,628-5,663) | 5,189 | 4,643 | 4,160 (3,957-4,976) |
| 256 ranks | 11,654 (10,830-12,510) | 12,690 | 10,901 | 11,728 (10,586-13,265) |

My first threshold for both, 32 MiB for one message of every rank, came from the halo step alone and would have cost a ring shift
up to 2.8x. Non-temporal unpacking now starts at 128 MiB for contiguous buffers and 64 MiB for strided ones. For two ranks it
changes nothing at 8 MiB, and between -4% and 13% at 16 and 64 MiB.

Those shifts had a barrier per step. Without one, an eager sender runs up to 4 MiB ahead of its receiver, and all data goes through
memory. The rendezvous of `process_vm_readv` had hidden that. `MPI_Sendrecv` on 128 ranks, means of two runs:

| Size | Eager | Paced | Rendezvous | Both | Open MPI |
|---|---|---|---|---|---|
| 128 KiB | 641, 808 | 164, 174 | 127, 119 | 127, 135 | 323, 140 |
| 256 KiB | 920, 967 | 336, 252 | 409, 231 | 269, 477 | 688, 248 |
| 512 KiB | 1,569, 1,937 | 1,822, 1,312 | 1,720, 1,321 | 1,337, 1,197 | 2,002, 957 |
| 1 MiB | 4,641, 4,341 | 5,421, 4,664 | 5,331, 4,170 | 5,555, 4,536 | 4,123, 4,236 |

Pacing needs no second protocol, so it was chosen. It starts at 32 KiB and includes the first fragment: a 64 KiB shift then takes
63, 61 instead of 380, 284, and 110, 110 with `process_vm_readv`. Two losses remain on 128 ranks: the 1 MiB shift took 3,600 with
`process_vm_readv`, and a 1 MiB `MPI_Isend` ping-pong among idle ranks takes about 300 instead of 110 unpaced (Open MPI: 215 to 260).

The price of pacing is that `MPI_Isend` returns with most of its data unsent. That costs little
on a core that other ranks keep busy. Hosts whose ranks sleep instead of yielding do not pace, since each fragment would need
two wake-ups.

**No gain:** windows of 128 and 256 KiB (10 and 12 to 30% slower); fragments of 32 KiB (6% slower); completing each large send inside
`MPI_Isend`, to copy the face while it is in the cache; `prefetchnta` of the source; non-temporal unpacking of the 51 KB faces; yielding for
100 ms instead of 2 ms.

In whole runs on 256 ranks the strided step takes 11,468, 9,378, 11,923 (Open MPI: 11,558, 13,462, 13,540), and the contiguous
one 13,765, 13,660, 12,376 (15,534, 14,979, 14,669). The latter is level with `process_vm_readv`.

### Strided fragments

On this processor `rep movsb` replaces whole lines without fetching them, and costs about as much as non-temporal stores across
complexes. The stores of a packing loop cost twice that. The loads of an unpacking loop keep few lines in flight. "Fields" is
the exchange of the `fields` workload without its computation, 24 messages of 5 KiB.

| Change | Case | Without | With |
|---|---|---|---|
| pack up to 8 KiB on the stack, then `rep movsb` | 24 fields | 105 (92-120) | 97 (87-109) |
| | 128 fields | 407 (342-517) | 368 (296-472) |
| prefetch the fragment while unpacking | 24 fields | 105 (92-120) | 94 (83-107) |
| | 128 fields | 407 (342-517) | 335 (269-397) |
| | 8 datatype | 448 (406-504) | 362 (327-393) |
| | 32 datatype | 984 (896-1,268) | 866 (797-967) |
| one store fence per fragment instead of per 8 KiB | 2 datatype, across | 377 (353-396) | 335 (317-360) |
| try the other kind of store every 127 fragments instead of 31 | 32 KiB ping-pong, one complex | 2.54 (2.43-2.70) | 2.40 (2.30-2.54) |

The whole `fields` workload is mostly computation and waiting for the largest tile, and did not change measurably.

**No gain:** packing longer fragments on the stack (20% slower within a complex); copying a fragment to the stack before unpacking;
prefetching into L2 only, or for contiguous receives; a margin of 30 or 60% against non-temporal stores; `MADV_COLLAPSE` of the
strided array (5% within a complex, nothing across); rings of 128 KiB; AVX-512 stores.

### Ping-pong

Half a round trip, with the same placement for every library:

| Size | Cores | Limit | Libra | Open MPI | With UCX |
|---|---|---|---|---|---|
| 32 KiB | one complex | 2.0-2.4 | 2.4 | 3.1 | 2.7 |
| 32 KiB | across | 4.2-5.3 | 4.9-6.1 | 7.2 | 6.6 |
| 1 MiB | one complex | 65-69 | 69 | 71 | 84 |
| 1 MiB | across | 90-105 | 122 | 165 | 155 |

Libra is slower than a peer only when its ranks are further apart. Fragments of 8 KiB gain 5 to 10% for 32 KiB across
complexes, and lose 10% within one and 25 to 50% for 1 MiB.

### Sends to the own rank

A periodic grid with a dimension of 1 sends faces to itself. From 16 KiB such a send is now a rendezvous whose receive copies from
the program's buffer. Three runs of 1 MiB took 65, 80, 70 instead of 86, 99, 112, and Open MPI 71, 70, 71. At 16 and 32 KiB and at
16 MiB the change is within the noise.
