# Images on other kernels, processors and installations

All ran on one virtual machine with Linux 7.3 and glibc 2.36, at load averages of 100 to 220, so no time here is a benchmark.

| Trial | Result |
|---|---|
| QEMU without KVM, as an ordinary user, two nodes: stopped under Linux 6.12, resumed and stopped under 6.1, finished under 6.12. A C program below `timeout ... \| tee`, and mpi4py with NumPy | the C program's checks pass and its logs have each step once; mpi4py's files equal an undisturbed run's |
| the same images, from a Haswell model on a Nehalem one | refused, with the 13 missing instruction sets |
| NEMO 5 below `timeout ... \| tee` with an XIOS 2 server, stopped at step 301 of 1,080. Then D and both executables were deleted, and Libra was replaced with a stripped copy | resumed from the archive through the stored agent; all 29 files equal. 74 program files of 160 MB, once in the archive |
| `getpwnam` and `syslog` in every step, with sssd 2.8 and then with nscd; five killed ranks each | no wrong lookup in 1,006 steps, and each restored process logs again. sssd's client leaves one descriptor open per restore. Its files provider has no mapped cache, so only a unit test covers that |
| aarch64, cross-compiled | `mpiexec`, the libraries and `coastal_model` build, and the restorer prints `process images need x86-64 and glibc`. QEMU's user mode lacks subreapers, so no job ran |

## Between saves

`coastal_model` on one rank, with and without `--checkpoint-dir`. Twenty steps took 30,890,730 and 31,017,074 instructions under callgrind. In six alternating runs of 1,000 steps, the user time
was 1.40 to 2.28 s with it (median 1.75) and 1.53 to 2.25 s without (1.86). Wall times on an idle machine, and with several nodes, were not measured.

## Random restores

Two seeded programs on 2 to 6 ranks and 2 or 3 nodes, a quarter with three threads and a third below `timeout ... | cat`. Images followed each other after 10 or 50 ms. Ranks, restorers and agents were killed at random
moments, so also during saves and restores. All 74 jobs that ran to their end were correct, through 9 lost hosts; four others were cut off with the driver.
One log has an error line without its text, from a rank that was killed just after its peer. It was probably reporting that peer's failure. The code was that of the commit that names daemons.

| Program | Restores through the agents | With direct links |
|---|---|---|
| messages | 334 | 559 |
| collectives | 780 | 585 |

## Found by others

A profiler in `LD_PRELOAD` that links the MPI library was loaded into the restorer too, where its timers took the ids that the image needed. Every image was confirmed, and none could be restored.

## Not done

- A move does not fetch program files, so its target needs the originals.
- The survivors that take a lost node are not chosen by processor, as spares are.
- `/proc/ID` with an id from before a restore. The open hooks could translate it within one process; other programs would need the table in the node's shared state.
