# The independent check of the promises

A model that wrote none of Libra's code made this check, so its verdicts are model-labelled. It took the promises from the brief, the design and the manual, and wrote its own recorder, fault injector and checker.
They share no code with `tests/audit`, and are not in the repository. It read the source once, to name the cause of the first violation.

RESULT

## Promises and checks

| Promise | Check |
|---|---|
| P1: each receive matches one send, with its bytes, in order, on its communicator | Per sender, receiver and communicator, the receives equal the sends in order, tag, size and hash. A receive that a restart has discarded needs a send too |
| P2: all members get the same bits, along one tree | Every rank has the root's hash, and one hash of each sum. Two elements of each sum are recomputed along the manual's tree. Blocks of `MPI_Alltoallv` and `MPI_Gatherv` count as messages |
| P3: nothing is lost or duplicated; truncation is an error; a reset, or a pause or cut of up to 8 s, costs time only | The counts are equal. The results of `MPI_Fetch_and_op` are a permutation, and accumulates add up. No error and no repeated step without an injected failure |
| P4: every survivor gets an error that names the failed ranks within 30 s | The class, the ranks and the delay, for single failures and double losses. During moves and recoveries only the class and that there is a cause |
| P5: a deadlock is an error with its cycle within 30 s, and a live program gets none | A fifth of the jobs end in a cycle of three ranks. No other job reports one |
| P6: a restart uses the last checkpoint of all ranks; that survives a power loss and two disks; the job continues | No restore discards a record from before a `libra save` or `libra stop` that has succeeded. P1 holds across restores. The job steps again within 100 s, and ends with the right status |
| P7: a ring of `MPI_Send` and then `MPI_Recv` completes | At 32 KB and 128 KB, every fifth step |
| P8: no rank of an earlier attempt, and no old copy of a moved one, runs | Every record has its time and process id. No process runs after its successor, or after any rank of a later attempt. A third of the ranks keep running after their error |
| P9: output from before a checkpoint survives, and later changes are undone; no line of stdout or stderr is lost | The final files equal a replay of the operations that were kept. After each restore a rank compares its files with copies in its memory. Every kept line was printed |
| P10: an unmodified program has an undisturbed run's results and files | A quarter of the jobs are deterministic, and are compared with a run on one node without checkpoints. Each rank verifies its memory after a restore |
| P11: a host or rank that holds up the job is named within 60 s | One rank stays outside MPI, or the ranks of one host take 2 s more per step |
| The manual: a drain or a stop repeats nothing, ends with status 75, and frees the host's disk | The statuses; the disk is erased at once |

## Method

The program is in C, and makes no checkpoint call. In three quarters of the jobs it draws its payloads and its file operations from `getrandom`. A repeated step therefore differs from the discarded one,
and cannot hide a stale message or a change that was not undone. That is the main difference from the audit.

| Part | Contents |
|---|---|
| messages | 0 B to 3 MB, mostly to two ranks; wildcards, probes, receives by tag, synchronous sends, and a ring whose messages wait for three steps |
| collectives and windows | broadcast, nonblocking allreduce, gatherv, alltoallv, new communicators; put and get under fences, atomic accesses under locks |
| files | appends, overwrites, shared mappings, truncations, exclusive creations, deletions, renames of files and directories, `system("mv")`, a buffered stream, and a log of all ranks |
| MPI-IO | strided collective, nonblocking, ordered and independent writes; files that are created and deleted; collective reads |
| hosts | 4 to 6 with 2 or 3 ranks each, and up to 2 spares, in join mode. Each is a network namespace with a private tmpfs. The output is on one shared disk, or on each host's own |
| settings | the defaults, but the records are excluded from rollbacks, and two jobs in seven take an image every 2 s. The others get theirs from `libra save` and the default interval |
| failures | a killed rank, agent or host; power loss on one, two or all hosts, with up to two erased disks; a pause or a cut, also one-way, of 14 to 22 s |
| harmless faults | the same pauses and cuts for up to 7 s; resets; a host at a quarter of its speed; a link at 40 Mbit/s with 2% loss |
| moments | at random, and within a save, a drain of one or two hosts by command or SIGTERM, a stop, or a recovery. Lost hosts return, and a resume shuffles the indices |

Up to 12 jobs shared four cores. The machine's load average was 300 to 1,300 before the final run.

## Planted violations

The checker named all of 30 violations that were planted in a passing record, at least one for each promise but P7. The first plant for MPI-IO changed no byte and was replaced.
It also failed two real jobs: one with `--rollback-exclude` for a rank's files (P9), and one that lost two hosts under `--failure-timeout 0` (P4, and a hang).

## Violations

VIOLATIONS

Two reports were the checker's own errors. P5 allows a `suspected deadlock` warning while a wildcard receive's sender is outside MPI, and three jobs with a held rank printed one. A user may still take it for a false report.

## Not covered

- Real machines, more than 18 ranks, more than 24 MB per rank, and NFS or Lustre. A power loss here keeps unsynced writes.
- Launches by ssh or Slurm, libfabric, Fortran, wrappers, the archive, and programs with their own checkpoints.
- Full, slow, failing or corrupted disks, corrupted frames, and partitions of more than one host. The audit has all but the frames.
- The bounds of P7 on memory and message counts, mismatched collectives, unreceived messages, and a move off a host with a slow processor.
