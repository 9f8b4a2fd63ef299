# The file journal

**Problem.** A restart repeated the steps since the checkpoint on top of the files that the lost attempt had left. Appended logs got duplicates, updated
records were updated twice, `STATUS='NEW'` aborted, and most of that with status 0. Truncating files to their old size is not enough: it corrupts
NetCDF-4 and misses every update in place.

## How to see the changes

Measured on a loaded 32-core virtual machine (load 130), ext4, as medians of alternating batches, three runs each.

| Append | Plain | Preloaded library | seccomp with a supervisor |
|---|---|---|---|
| 80 B | 0.63 to 0.78 µs | 1.014 to 1.034 times | 14.2 to 15.7 µs |
| 8 KiB | 3.0 to 3.7 µs | 1.004 to 1.009 times | 17.2 to 17.9 µs |

| Option | Result |
|---|---|
| seccomp on writes | 6 to 20 times slower. A filter has no state, so it cannot let the appends pass and stop the overwrites |
| seccomp on opens and names only | Not built. It must copy every open file at every checkpoint, which is quadratic for a growing history file |
| Any seccomp filter | It needs Linux 5.5 to continue a call (RHEL 8 has 4.18) and `no_new_privs`, which breaks set-user-ID container starters |
| `SIGSYS` in the process | Not built. The filter survives `exec` and the handler does not, so children die |
| A preloaded library (chosen) | Sees static libraries, wrapper scripts and children. It misses static programs and raw system calls |

The known gap of a preloaded `write` is that glibc's streams bypass it. They reach the kernel through `_IO_file_jumps`, which is exported, as are the functions in it.
The library finds the three entries by their values and replaces them, so it depends on no layout. Copying a stream's file at each seek would have been the alternative.
`dprintf` bypasses the table too from glibc 2.37, and has its own hook.

An append needs no system call of the journal, because a descriptor's offset can only fall through `lseek`, which is interposed.

## Where the records go

| Option | Why not |
|---|---|
| In the node's checkpoint directory, copied to peers | Every first change would wait for a network round through the agent, also in a child, and a deleted file would have to be copied |
| In `--checkpoint-dir` if that is on the file's file system | Hosts with their own directories would have separate logs for one file, and a resume from the archive would find none |
| On the file's file system (chosen) | It survives exactly what the file survives, and a hard link keeps a deleted file. The price is a hidden directory in the working directory |

## The order of records

| Option | Why not |
|---|---|
| A log per process, merged by time | Ranks exchange messages in microseconds, and hosts' clocks differ by milliseconds |
| One log per job, replayed backwards | Thousands of ranks would queue for one append lock, and a check before the first change would have to simulate the replay |
| A log per path and per inode, in which the first record counts (chosen) | Only the writers of one file contend. A rollback is a target state and not a replay, so it can be checked first and repeated. A renamed directory costs a record per entry |

Because the first record counts, a process may forget what it has recorded. Its caches have a fixed size and need no heap, so the library works in signal handlers and at a thaw.

`MPIX_Checkpoint_isave` has no common moment: one rank may write after its boundary and another later, but before its own. Waiting for all ranks would deadlock a program whose save is invalid.
So copies are exact to the byte until the verdict, and a rank that finds a log of the next interval at its boundary adds its own extent. The first version took that extent only from the rank's
process, and a test with a child lost the child's bytes.

The checkpoint format has no new field: the number of the save in the attempt is the boundary. A save that is repeated for lack of space adds 10⁹ to its sequence, and so keeps its number.

## Going back and forth

`--resume-from` can be undone until the next save. The first version refused the way forward, by name. Now such a rollback keeps the logs and records its own changes as one more interval,
so the way forward is an ordinary rollback.

## Telling the job's changes from others

Appends leave no record, so their bytes cannot be verified. Hashing them would cost more than the 5% that they may take. The agents stamp the end of their ranks on the same file system instead,
and a later modification refuses the resume. After the loss of an agent the stamp is up to 10 s old, and a lease and a delayed write-back may follow, so the tolerance is 60 s.
A false refusal ends a forecast, while a missed change is only moved to the removed files.

## What the crash simulation found

An injected disk would have tested a model of the C library. The simulation runs the real library and the real rollback on ext4, which reuses inode numbers, and kills them between two system calls with `ptrace`.

| Seed | Finding |
|---|---|
| 32, 44 | One path was a directory and a file in one rollback, and their copies collided among the removed files |
| 166, 207 | A directory was renamed over a symbolic link, and the files behind that link were recorded as the destination's |
| 188, 320 | A loop of symbolic links above a path, and a file that an interrupted rollback had rebuilt without hard links, each gave a false refusal |
| 771 | Back, forth and back again gave a wrong file: the way forth had dropped the records of a file that its checkpoint lacked. It now keeps them |
| 628 | Such a rollback removed its link to a file with several names, and the way forth then missed one of them |
| 1000, 1037 and four more of the first 2,600 | **Wrong bytes.** `F_SETFL` on a duplicate that had not been written to cleared `O_APPEND` unnoticed, so its sibling's overwrites passed as appends |
| 1435, 2600 | Without hard links, a kill between the deletions of two undone intervals refused the next rollback. One rename now makes them all obsolete |
| 6856 | After going back and forth, the changes of a file with two names were applied to the newer file that one name had got |
| by reading, after 2 | A file that was to return to its old name was unlinked first. A kill there, and then a rollback to an earlier checkpoint, would have lost it |

Seeds 1 to 8,000 now pass. Wrong guesses: seeds 2 and 51 looked like that loss, but the copy was under an odd name. Seed 90 came from a simulated file system that allowed `link` and refused `linkat`.

## A link that programs could see

The first version kept the source of every rename by a hard link. `mv a b && gzip b` then failed in a run without any fault, because `gzip` refuses a file with another link.
Hiding the link would need hooks for the whole `stat` family, and a look into the journal for each call. Now only a file that loses a name is linked, and a rollback finds a renamed one by its inode.

## Other costs

`benchmarks/file_journal/journal_cost`, three runs, when one `fsync` took 10 to 15 ms on the shared disk:

| Operation | Plain | Journaled |
|---|---|---|
| Open, append and close, after the first | 2.0 to 2.4 µs | 8.2 to 8.9 µs |
| The first append to a file after a save | 0.01 ms | 9 to 12 ms |
| The first creation after a save | 0.1 ms | 8 to 22 ms |
| Overwrite 64 MiB after a save | 11 to 16 ms, into the page cache | 164 to 244 ms |

The last row is a synced copy. `O_TRUNC` could keep the old file by a link and create a new one, but that changes the inode under other ranks that have it open, and loses its striping.

**A model's steps** (c8ed006, 16 ranks on an idle 32-core EPYC, seven alternating runs). `coastal_model --grid 512x256x20 --steps 3000` with a record every 200 steps took a median of 736 µs per step
without `--checkpoint-dir` (657 to 1,750), and 682 µs with the journal and images enabled (639 to 1,511). With a second model that appends a line per rank and step, the two runs together took 5.54 and 5.44 s.

## Power loss

`tests/fixtures/output_model` ran on a loop-mounted ext4 that was shut down without a flush of its log, three times per run. Before saves synced closed files, all three runs with the
program's own saves ended in a refusal that named such a file. Afterwards two runs of each kind of checkpoint gave the files of an undisturbed run.

## Ranks that `srun` starts

They exist before their agent, so nobody can set `LD_PRELOAD` for them, and a resume appended duplicates with status 0.

| Option | Why not |
|---|---|
| Attach to the agent before `main`, then execute again | A tool that links MPI and never calls `MPI_Init` would take the task's only PMI connection |
| Execute again in `MPI_Init` | It repeats whatever the program has done until then |
| Patch the relocations of the loaded libraries | It misses each later `dlopen`, and a hook for that changes whose run path counts |
| Execute again before `main` only to preload, and attach in `MPI_Init` (chosen) | It cannot serve a library from `dlopen`, which gets a warning |

A file that a resumed rank opens before `MPI_Init` is opened before the rollback. With `O_APPEND` that is harmless. Other such files were first left out, with a warning, and a resume then gave wrong
files with status 0. Now only stdout and stderr are. The rank compares each file's size and time before and after the rollback, and refuses if they differ; the next resume finds it unchanged.
The descriptor's offset would not do as the test, since a buffering runtime may keep the position to itself.

A program without the journal is refused at its resume. A scan of the working directory for files that changed after the checkpoint would name them, and cover wrappers too, but it would also name Slurm's own log at every resume.

## Next

1. Send the paths of new roots to the other agents, for the case in which only a lost host knew one.
2. One node rolls back a shared root alone. Split the root by file. With up to 32 threads and one sync per directory of moved entries, 2,048 appended and 512 new files took 3.2 s instead of 10.8 s (one run each, on a loaded disk).
3. Try NFS and Lustre. The lock for `O_APPEND` and the stamps have run only on local file systems.
4. The simulation does not yet cover copied trees or several ranks.
5. Free the journal's space when a save fails for lack of it. A program that deletes files to make room gains nothing until two checkpoints later.
