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

## The tuned code against the baseline

Commit 3c9001d and the baseline in turn on an otherwise idle 32-core machine, with the same executables. Mean µs per step of every run.

| Case | Baseline | Tuned | Gain | With `peer_probe halo VARIANT 0.5`: baseline | Tuned | Gain | Best peer / tuned |
|---|---|---|---|---|---|---|---|
| 8 small | 7.5, 7.4, 8.4 | 6.4, 5.6, 5.8 | 1.28 | 6.4, 8.0, 8.1 | 5.6, 5.6, 6.5 | 1.43 | 1.73 |
| 8 juno | 321, 368, 297 | 247, 262, 180 | 1.30 | 296, 229, 305 | 193, 198, 289 | 1.50 | 2.01 |
| 8 datatype | 443, 457, 390 | 314, 321, 261 | 1.41 | 516, 401, 428 | 316, 342, 281 | 1.35 | 2.25 |
| 32 small | 15.2, 15.0, 13.7 | 14.4, 14.7, 14.2 | 1.04 | 15.7, 19.4, 16.8 | 12.7, 13.6, 16.8 | 1.24 | 1.16 |
| 32 juno | 1,170, 1,360, 1,256 | 1,213, 1,339, 1,203 | 1.04 | 1,146, 1,138, 1,267 | 1,148, 1,180, 1,213 | 0.97 | 1.51 |
| 32 datatype | 2,315, 1,489, 1,677 | 1,057, 1,148, 1,157 | 1.46 | 1,288, 1,332, 1,456 | 1,362, 1,037, 1,330 | 1.00 | 1.20 |
| 256 small | 307, 320, 420 | 209, 231, 196 | 1.53 | 286, 283, 259 | 214, 194, 197 | 1.44 | 2.65 |
| 256 juno | 19,197, 20,073, 21,919 | 21,183, 22,048, 21,042 | 0.95 | 20,220, 20,500, 20,083 | 19,504, 21,846, 19,077 | 1.04 | 1.30 |
| 256 datatype | 23,076, 22,508, 25,505 | 15,968, 16,760, 18,426 | 1.38 | 22,447, 24,417, 21,864 | 14,605, 17,496, 13,148 | 1.54 | 1.40 |
| geometric mean | | | 1.25 | | | 1.26 | 1.63 |

Juno's faces on 32 and 256 ranks gained nothing: the baseline was already at the limit of two copies (`copies.md`).

| Workload | Baseline | Tuned | Workload | Baseline | Tuned |
|---|---|---|---|---|---|
| 24 `tiles` | 131, 127, 123 | 120, 115, 118 | 128 `tiles` | 652, 633, 624 | 551, 549, 615 |
| 24 `solver` | 277, 286, 284 | 255, 238, 228 | 128 `solver` | 2,395, 2,630, 2,309 | 1,970, 1,911, 1,888 |
| 24 `fields` | 288, 248, 246 | 282, 265, 270 | 128 `fields` | 3,233, 3,444, 3,120 | 3,160, 2,461, 3,643 |
| 24 `output` | 150, 148, 149 | 147, 126, 137 | 128 `output` | 1,168, 1,127, 1,001 | 789, 830, 824 |

The workloads gained 1.13 as a geometric mean; `fields` on 24 ranks is 8% slower, within the baseline's range.

An earlier series at 0a50c11 was discarded for all cases above 2 ranks: the hypervisor withheld the processors for a third of the time,
and every library's runs differed by factors of up to 7,000. Its two-rank cases were undisturbed, and differ from the published ones with
the peers' placement: Libra against the best peer was 1.78, 0.91 and 0.95 for the three ping-pongs, 2.7 for the message rate, and 1.2 for
both matches.
