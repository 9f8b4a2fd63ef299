# Collective file access

## Problem

A forecast writes 64 GB every 100 steps from 32,768 ranks, in rows of a few hundred bytes. ROMIO's two-phase I/O flattens types, gathers
all ranks' offsets, and has an all-to-all in every round. It fills holes by reading them, which needs locks.

The limit here: one process writes a new ext4 file at 3.3 to 3.7 GB/s from a cached 1 MiB buffer, 2.3 to 2.8 GB/s in 16 MiB calls and 2.0 GB/s in
8 KiB calls. Three processes reach only 2.7 to 2.9 GB/s, since the inode lock serializes them. So windows are small, and the aim is to
keep one writer busy. `fallocate` first gave 10 to 15% more; it is not used, since a collective write may leave holes.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who sends to whom | one sum of message counts per batch of 4,096 windows, and wildcard receives | all-to-all of offsets: O(ranks) per rank and round |
| Describing blocks | runs from the layout tree: 16 bytes per strided run, 4 per listed block | a flat list: 16 bytes per block |
| Finding a window's bytes | binary search on the position, with the layout's seek | a flattened type |
| Which bytes are covered | a bitmap | a byte count: an overlap and a hole cancel, and garbage fills the hole. A telescoping hash of the range ends would detect dense windows without a bitmap, but holes need the bitmap anyway |
| Holes | stores through a mapping on ext4, XFS, tmpfs and overlay; elsewhere one write per range | read, modify and write: it loses the data of any other handle's concurrent write unless every write takes a lock |
| Inside a node | messages | a shared window saves two copies, but each rank faults in every page that it touches: by estimate 8 s of processor time for 1,024 ranks and 32 MiB. Not built. Writes now use [a slab per rank](staged-collective-writes.md) |
| Nonblocking calls | the task polled under `BackgroundProgress`, and system calls on a second thread | the I/O thread using the program's buffer: the program may free it as soon as a wait returns a failure |
| Shared pointer, atomic mode | requests to rank 0 | `fcntl` locks and a hidden file: not on every file system, and not in a process image |
| NFS | `O_DIRECT` | a lock around each write. Neither was tried on a real server |
| `MPI_File_close` on a local disk | `sync_file_range` beyond the end, which returns recorded write-back errors | `fsync`: the standard asks for it, but MPICH's and Open MPI's users do not expect the wait |

## Measurements

All are from 3 cores of a machine with a load average of 100 to 400, so differences below 30% mean nothing. `docs/mpi-io.md` has the comparison
with MPICH and Open MPI. Open MPI did not finish the irregular case in 25 or 40 s. MPICH spins, so its 24-rank figures mostly show oversubscription.

400 MiB on 24 ranks, in ms for tiles / pieces, one run each; a plain write took 154:

| Aggregators | 512 KiB windows | 2 MiB | 8 MiB |
|---|---|---|---|
| 1 | 311 / 491 | 362 / 536 | 369 / 575 |
| 2 | 273 / 289 | 261 / 411 | 260 / 444 |
| 4 | 220 / 264 | 218 / 404 | 759 / 729 |
| 24 | 537 / 440 | 446 / 500 | 681 / 930 |

The thresholds for aggregation (32 KiB and 8 blocks on a local file, 1 MiB elsewhere) follow from the write rates above and from Lustre's usual stripe. They are not tuned.

- **A wrong guess:** `memmove` is the largest item in the profile, so sending contiguous data through a two-block datatype, without the sender's
  copy, should gain. It gave 264 to 351 ms against 275 to 369 on 24 ranks, and 1,891 to 2,269 against 2,017 to 2,366 on 1,024. It was removed.
- With 1,024 ranks on 3 cores, 32 aggregators with 4 MiB windows took the same 1,950 ms as the default. That case is 5 times a plain write, and has not been profiled.
- `external32`, 64 MiB per rank on 2 ranks: 254 to 276 ms at first, against MPICH's 124 to 191. Swapping whole words gave 224 to 244: the page faults of the
  converted copy dominated. Converting 512 KiB at a time gave 83 to 97.
- An `MPI_File_iwrite_all` of 64 MiB per rank starts in 0.2 ms, and after 0.7 s of sleep its wait takes under 0.1 ms. MPICH's wait takes 112 to 133 ms.
- 4 MiB per rank with holes, on 2 ranks, in ms:

  | Ranges | Call | Libra | MPICH |
  |---|---|---|---|
  | 8 bytes | independent | 681-823 | 27-35 |
  | 8 bytes | collective | 570-608 | 192-226 |
  | 512 bytes | independent | 27-28 | 11-16 |
  | 512 bytes | collective | 18-27 | 20-21 |

- Short calls on 2 ranks, in microseconds, with MPICH's in parentheses: open and close 51-129 (275 and more), `set_view` 1.2-2.0 (2.0-2.4),
  a 64-byte `write_at` 2.5-5.8 (1.4-3.8) and `write_at_all` 10-23 (4-7).

## Holes through a mapping

A store changes only its own bytes, so it needs no lock, and on a local file system it shares the page cache with `pwrite` and `pread`. A one-byte write extends the file,
`MADV_POPULATE_WRITE` allocates the blocks or fails without a signal, and a `FreezeHold` keeps the mapping out of images. The file journal records the mapped range like any other.
With 4 MiB per rank on 2 ranks, in ms: 8-byte ranges went from 681-823 to 13 (independent; MPICH 26) and from 570-608 to 25 (collective; MPICH 192). Independent 512-byte ranges
went from 27 only to 20 (MPICH 11): both ranks populate all 4,096 pages. Copy-on-write file systems are left out, since a later store can need space and raise SIGBUS.
Parallel file systems still take a system call per range.

## 1,024 ranks on 4 cores

Measured at a load average of 300 to 400, so only the proportions count. Open, `set_view` and close take 90 to 150 ms together, and the write 1,100 to 1,700. `pwrite` has 3% of the
samples and `sched_yield` with its context switches a quarter: the 4 aggregators share their cores with 1,020 ranks that wake for each of 25,600 clearances, and then yield about ten times.

| Tried | Write, ms |
|---|---|
| as it is | 1,113-1,737 |
| messages from the send buffer (`SendMode::kBuffered`) | 1,388-1,787. A wrong guess: within a node the sender still answers each clearance itself |
| 8 windows of 64 MiB, so a quarter of the messages | 838-1,037 |
| 4 windows of 128 MiB | 1,026-1,093 |
| 25 aggregators | 951-1,094 |

None was kept. The benchmark's `plain` case took 1,018 ms under that load too, so the ratio needs an idle machine.

A 64-byte `write_at_all` takes two reductions, one to choose the method and one to share errors, which makes it 1.8 times as slow as Open MPI's and faster than MPICH's. Writing before the first
reduction would save one, but a rank could then overtake another's earlier independent write, which under ROMIO it never does. Blocking reductions in shared memory would take one of the node's few regions for each open file.

## Outside tests

These ran on the code with [staged writes](staged-collective-writes.md), from Debian's source packages and mpi4py's repository. All ran again on the finished write path, on one node and on two to four with direct links, with the same results;
the runs through the agents were not repeated.

| Suite | Layouts | Result |
|---|---|---|
| MPICH 4.2.1 `test/mpi/{io,errors/io,f77/io,f08/io}` | one node; two through the agents | 78 of 80 each |
| ROMIO's C tests | the same | 26 of 26 each |
| HDF5 1.14.5 `testpar`, 6 ranks, express level 3 | one node; three nodes with direct links | 13 programs pass, among them `t_mpi`, `testphdf5`, `t_shapesame`, `t_filters_parallel` and `t_cache` |
| PnetCDF 1.14.0 | `make check`; `make ptest` on one node and with direct links | 101 of 101; 174 passes and no failure each |
| netcdf-c 4.9.3: `run_par_test.sh` and `run_par_tests.sh` | one node; two through the agents; direct links | both scripts pass |
| mpi4py `test_io`, `test_file` and five for windows and handlers | 1 and 4 ranks on one node; 4 on two nodes with direct links | 329 tests; all but the six that need sessions |

Exclusions:

- `tst_fileview`: two of its checks expect an error for decreasing displacements in a read-only view. Libra reads such a view correctly. It passes under MPICH 5.0.2.
- `fstype_prefix` (not rerun) expects an error for the prefix of a driver that ROMIO was built without.
- `c2f2ciof90` does not compile: its C part uses an undeclared variable.
- Not run from ROMIO: `syshints` (its system hints file), `large_array`, `large_file`, `perf` and `coll_perf`.
- `t_cache_image` did not end within 120 s. HDF5 removes it from its own test list, and under MPICH 5.0.2 it does not end within 60 s either. Rank 0 stays outside MPI, constructing the test files.
- `t_pflush1` exits without `MPI_Finalize` on purpose, so a slower rank's `MPI_File_close` can get the failure error. `t_pflush2` accepts its files.
- mpi4py: the six tests of `TestErrhandlerSession`, since Libra has no sessions.
- Not run from HDF5: `t_bigio`, `t_2Gio` and the subfiling tests.

They changed three things. `MPI_File_open` synchronizes before rank 0 creates the file, since `creat_excl` deletes it on all ranks just before.
A file's error handler can change the returned code. A disordered view of a writable file is `MPI_ERR_IO`.

## What to do next

1. On parallel file systems, offer read-modify-write for holes where it is safe: under `MPI_MODE_UNIQUE_OPEN` or a hint, with the range locks of rank 0.
2. Try a real NFS server and Lustre, and set Lustre's layout from `striping_factor`.
3. Let only aggregators open the file under `romio_no_indep_rw`.
4. The open points of [staged writes](staged-collective-writes.md#what-stands-in-the-way).
