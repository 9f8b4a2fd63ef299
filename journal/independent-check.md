# The independent check of the promises

A model that wrote none of Libra's code made this check, so its verdicts are model-labelled. It took the promises from the brief, the design and the manual, and wrote its own recorder, fault injector and checker.
They share no code with `tests/audit`, and are not in the repository. It read the source once, to name the cause of the first violation.

**Result.** It found nine violations, all around moves or hosts that return. Eight are fixed, and one is documented. A tenth, which these runs missed, and an eleventh from [the repetition](#the-repetition-after-the-last-fix) are known issues.
Six of the ten need output on the hosts' own disks, where each round of fixes was followed by another case, so more are likely there. It found none in messages, collectives, windows, errors or fencing.

| Commit | Jobs | Jobs with a violation |
|---|---|---|
| a72d9d7 to 07b95e6, between the fixes | 58 random, and reproducers | see [Violations](#violations) |
| 81f6f98 | 24 random, 15 of them with shared output | none, apart from an error of the injector |
| 81f6f98 | 2 aimed at violation 9 | both |
| 551832f, after the last fix | 10 random ones of half the length | one, with violation 8 |
| 551832f | 2 aimed at violation 9 | none |

The 24 jobs had 185 faults, 71 drained hosts, 161 confirmed saves and stops, and 1,822 restores of a rank. They kept 548,030 messages, 4,463 steps, 89,023 changes of files, 8,517 changes by MPI-IO and 49,138 printed lines.
The slowest error came 11.3 s after its failure, and the slowest name of P11 after 49.3 s.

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

Up to 12 jobs shared four cores, at a load average of 300 to 1,300 on the machine, so a job kept only 20 to 1,700 steps.

## Planted violations

The checker named all of 30 violations that were planted in a passing record, at least one for each promise but P7. The first plant for MPI-IO changed no byte and was replaced.
It also failed two real jobs: one with `--rollback-exclude` for a rank's files (P9), and one that lost two hosts under `--failure-timeout 0` (P4, and a hang).

## Violations

| | Promise | What happened | State |
|---|---|---|---|
| 1 | P6, P9 | A file was renamed before a move and written after it. The next failure ended the job, with the false report that something else had changed the file | Fixed in a5efb31 |
| 2 | P10 | Own disks: a node returned to a host, and saw files that it had deleted or renamed elsewhere | Fixed in d69325e |
| 3 | the manual | `libra save` never returned on a host that a spare had replaced | Fixed in 026d533 |
| 4 | P6, P9 | Own disks: a failure after a move back to a rebooted host ended the job, with a false refusal | Fixed in 424fc21 |
| 5 | the manual | `libra stop` failed if an automatic move began at the same time | Fixed in 026d533 |
| 6 | the manual | A host that was cut off during its drain returned as a spare | Documented in 96da8f1 |
| 7 | P9, P10 | Own disks: what a lost host had written after the checkpoint was visible once its node had moved back | Fixed in 71244e8 |
| 8 | P9 | Own disks: after a move and a move back, a restart from the beginning left the job's directories | 29a0bbb fixed the first case, and e6c82c7 the second: the move back had set aside a renamed subdirectory, whose entries the rollback did not know |
| 9 | P9, P10 | Own disks: as 7, but for a host that was lost before the first image and got its node back at a restart | Fixed in 0828676 |
| 10 | P9 | Own disks: a job ends after a move and before its first checkpoint, and `--resume-or-start` leaves the moved files. The author of the fixes found it with this checker | **Open,** a known issue |


Two kinds of report were the check's own errors, and it was corrected:

- P5 allows a `suspected deadlock` warning while a wildcard receive's sender is outside MPI. Three of the four jobs with a held rank printed one at 81f6f98. A user may still take it for a false report.
- The injector erased both disks of an image that two surviving hosts had saved. P6 promises one disk there, although the job had four hosts again.

## The repetition after the last fix

The author of the fix e6c82c7 ran the unchanged check on it: 20 new jobs with 120 s of faults, all at once on 32 cores. None had a wrong message or file. **The checker failed five,** and the verdicts below are that author's, from the logs.

| Jobs | Report | Verdict |
|---|---|---|
| 4 | no step within 100 s of a double loss | The injector took two of four voters, or two of three: it counts hosts that were rerun seconds before, and these vote only from the next attempt on. The manual promises no restart then, and gives up after 120 s. The check ended these jobs before that. In one, the survivors were frozen for a move and recorded no error |
| 1 | a host exited with status 143 at SIGTERM, twice, and steps were repeated | **Violation 11.** The signal was classified while another move's vote was being prepared, and only a running attempt can drain. The agent then ends without a message, and the job restarts. A known issue, with a test |

## The audit

Each of the 106 scenarios ran as one job (`--scenario-count 1`; the default has five per job), with the history on a disk.

| Commit | Passed at once | Others |
|---|---|---|
| 5221bba, undisturbed, 16 jobs at once | 106, in 4 minutes | none |
| 81f6f98 | 103 | Seeds 20, 26 and 27 passed in a second run. In the first, 13 jobs got about three cores, and no save was confirmed in 90 s. Seed 20's error was late because the next save began 20 s after its disk had stalled |
| a72d9d7 and 8849001 | 97; 19 of them with five scenarios | Nine passed in a later run. Before, they had shared their cores with this check. Eight had run into the timeout of 90 s, with steps of up to 35 s, and in one a `libra save` had failed because a node did not stop in time |

So no failure was traced to Libra. The default of five scenarios per job has not run in full. Jobs that were interrupted to redistribute the cores are not counted.

## Not covered

- Real machines, more than 18 ranks, more than 24 MB per rank, and NFS or Lustre. A power loss here keeps unsynced writes.
- Launches by ssh or Slurm, libfabric, Fortran, wrappers, the archive, and programs with their own checkpoints.
- Full, slow, failing or corrupted disks, corrupted frames, and partitions of more than one host. The audit has all but the frames.
- The bounds of P7 on memory and message counts, mismatched collectives, unreceived messages, and a move off a host with a slow processor.
