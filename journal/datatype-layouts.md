# Datatype layouts and packing loops

## The problem

A halo face is a strided or indexed datatype, and the transport asks for it in fragments that start at any byte. If
packing is slower than a hand-written loop, programs pack by hand and pay a second copy.

## The representation

A type map is a tree of loops over untyped bytes (`layout.h`), normalised as each constructor runs, so commit has no
work left. Adjacent blocks merge, evenly spaced indices become a stride, and loops that continue one another become
one. A fragment finds its first byte by a division or a binary search per level, and keeps no state. The two innermost
levels run in one function that is compiled for each common block size.

Two designs were rejected without being built. A flat list of blocks needs 16 bytes of description for each 8 bytes of
a strided face, and cannot hold a vector of 2^40 blocks. A resumable cursor needs state in every request, and fragments
in order.

All figures are microseconds on one core of an AMD EPYC virtual machine with 4 KiB pages, shared with other jobs.

## Prefetching

Without prefetching, the loops were level with hand-written ones (`datatype_benchmark`): a face of 6,400 doubles at a
stride of 2,064 bytes took 7.9 against 5.9 to pack from the cache, 5.7 against 5.8 to unpack, and 29 against 25 from
memory. Memory latency therefore dominates. The variants below ran alternately in one process; each figure is a median.
"Memory" visits 96 arrays in turn, and "flushed" evicts the lines first.

| 6,400 blocks of 8 bytes | pack: cache | memory | flushed | unpack: cache | memory | flushed |
|---|---|---|---|---|---|---|
| not unrolled | 10.2 | 85.7 | 49.8 | 8.0 | 65.1 | 27.8 |
| unrolled 4 times | 8.2 | 69.5 | 28.0 | 7.4 | 63.8 | 22.3 |
| and prefetch 8 blocks ahead | 7.9 | 66.7 | 27.5 | 7.9 | 62.3 | 22.0 |
| 32 ahead | 8.5 | 60.0 | 22.7 | 8.0 | 55.6 | 20.1 |
| **64 ahead** | 8.5 | 54.6 | 19.8 | 8.0 | 53.2 | 18.1 |
| 64 ahead, into L2 only | 10.2 | 45.0 | 21.7 | 9.7 | 44.8 | 19.9 |

A short distance gains almost nothing, presumably because out-of-order execution already looks that far. Prefetching
into L2 is the best from memory, but costs 25 to 30% from the cache, against 4 to 8%.

| 256 blocks of 2 KiB | pack: cache | memory | unpack: cache | memory |
|---|---|---|---|---|
| no prefetch | 19.1 | 53.5 | 18.4 | 39.0 |
| first 8 lines of the next block | 19.3 | 54.2 | 19.0 | 39.9 |
| **all of the next block** | 19.8 | 35.4 | 20.5 | 28.6 |
| all of the fourth block ahead | 21.1 | 33.6 | 22.8 | 31.8 |

What failed:

- Prefetching the start of the next block, to trigger the hardware prefetcher early, gained nothing.
- Blocks of 200 and 512 bytes lost up to 30%, so prefetching starts at 1 KiB. The upper limit of 8 KiB is not measured;
  it keeps two blocks and their copy within L1.
- Indexed loops lost 30 to 60% from the cache, and from memory the gain was within the noise. They do not prefetch.

The gain is not confirmed in `datatype_benchmark` itself, where three alternating runs differed by up to a factor of two
for one binary: packing the 2 KiB blocks from memory went from 32-42 to 23-33, and the 8-byte blocks from 29-77 to 30-62.

## Short runs of indices

An unstructured mesh gives blocks of a few elements with random lengths. They can be copied by length, with a branch
on the size, or split into units of one size. For 4,000 blocks of doubles in the cache, in three alternating runs on a
busy machine:

| Mean units per block | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| by length | 9.5-12.7 | 10.8-14.3 | 15.0-18.0 | 24.6-28.1 | 40.0-50.1 |
| in units | 2.9-5.4 | 5.5-10.5 | 11.2-20.8 | 23.5-42.5 | 48.5-87.4 |

The two meet near 8 units per block, which is the threshold.

## Prefetching on Zen 5

In the strided halo step, the prefetch of the next 2 KiB block costs 4 to 10% while the faces are in the cache (2 and 8 ranks),
changes nothing on 256 ranks, and gains 1 to 6% on one core from memory. It stays, for the gain from memory on both machines.
For the 8-byte blocks, a prefetch into L2 only was 20% faster from memory and 25% slower from the cache in a loop without the
library, and within the noise in the step on 256 ranks.
