# The baseline

Later versions are measured against the tag `baseline`, commit `465a7e6d18764bc913dc6e48f7a7edc3b3b0ab0a`.

## Halo step on one machine

`peer_probe halo VARIANT 0.4` on an otherwise idle 32-core virtual machine (AMD EPYC, 512 KiB of L2 per core), the three
libraries in turn, three runs each. Libra has default settings, and the peers their best flags. Mean µs per step:

| Ranks | Faces | Libra | Open MPI 5.0.11 | Intel MPI 2021.17 | Libra / best peer, by median |
|---|---|---|---|---|---|
| 8 | small | 7.7, 6.4, 6.5 | 10.0, 9.7, 10.3 | 8.3, 8.7, 7.1 | 0.78 |
| 8 | juno | 294, 252, 303 | 521, 407, 535 | 383, 322, 366 | 0.80 |
| 8 | datatype | 402, 304, 296 | 715, 581, 637 | 1,046, 893, 819 | 0.48 |
| 32 | small | 15.5, 13.7, 14.0 | 28.0, 22.6, 22.3 | 14.4, 13.7, 12.6 | 1.02 |
| 32 | juno | 1,268, 1,238, 1,042 | 1,913, 1,914, 1,658 | 1,987, 2,162, 1,642 | 0.65 |
| 32 | datatype | 1,431, 1,200, 1,078 | 1,532, 1,551, 1,530 | 3,680, 3,960, 3,411 | 0.78 |
| 256 | small | 327, 256, 222 | 456, 433, 400 | 636, 560, 611 | 0.59 |
| 256 | juno | 19,799, 19,854, 20,284 | 26,521, 25,887, 24,195 | 26,463, 27,651, 27,688 | 0.77 |
| 256 | datatype | 22,423, 23,195, 20,454 | 20,327, 20,522, 20,395 | 40,625, 36,881, 31,606 | 1.10 |

An idle rank takes 0.45 MiB (PSS, 32 ranks).

The first working version (`0bd5efb`) was not good enough to be the baseline: 30 to 40 µs for small faces on 32 ranks, 2.3
times Intel MPI. `waiting.md` and `copies.md` have what closed that gap, so those gains are part of the baseline.

## Real machines

At `0bd5efb`, on 8 one-core machines with 8 ranks each, in join mode from a copied `bin` and `lib`,
`coastal_model --grid 256x128x20 --steps 200` printed `checksum=795999e17d745fde`, the same as on one rank. It printed the same
after rank 40 was killed and the job restarted from step 40. `network-path.md` has the step times on 64 machines.

## Later versions

`2de5cb1`, run in turn with the baseline, was 1.11 times as fast as a geometric mean of the nine halo cases (0.92 to 1.35). The host
was busy and the ranges overlap in every case, so that is no proven gain. In the same run the 32-rank allreduce took 9 to 1,708 µs for
8 bytes, against 2.2 to 3.3 µs in every run on a quiet host: Libra suffers more than Intel MPI when a virtual core is descheduled,
perhaps because its ranks sleep after 2 ms. That is the first thing to examine next.
