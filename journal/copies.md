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
