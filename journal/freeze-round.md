# Bringing all nodes to rest, and storing what they hold

## Problem

An image of a node holds its ranks, its segment and the ends of its links. The links survive a reset, so nothing has to drain, but the two ends
must be from one moment: a receiver must not have counted a message that the sender's image has not sent. Without a barrier, 2 of 5 runs of the
first experiment hung. The barrier must not cost O(nodes) messages on one agent, and a rank that never stops must not stop the job.

## The round

| Option | Result |
|---|---|
| A notice through membership's gossip | It floods and keeps the last 64 notices, and has no reduction. Not built. |
| The storage protocols' `TreeReducer` | It has no timeout and no early result, and its thread may be in an `fsync` while all ranks stand still. Not built. |
| Vote only when the copy is complete | One event instead of two. But the timeout then has to cover a copy through a disk, and a socket on one rank is found only after all others have copied. Not built. |
| A tree of its own on the control threads, voting at the freeze (chosen) | The copies overlap the vote, and an objection travels at once. |

A node that has voted and hears no decision thaws by itself. It cannot take its vote back, so it takes part in the save with a failure, and
storage's own rule, that all nodes must succeed, discards the image. That keeps one sequence of saves on all nodes without a third phase.
The first version of the simulation did not catch the removal of that report: with punctual timers, the root always times out before any child
thaws. It needed agents that pause.

A restore is round 0 of the same tree. No rank runs until all nodes are back, so a refusal on one host leaves the files untouched by the others.

## Wrong guesses

- A rank that had not answered the last request made the next round object. Under load, with an interval of 10 ms, that printed "images are postponed"
  and turned a SIGTERM into a plain kill. Requests now queue, up to 16 rounds.
- Every image of the first run was refused, because the shell that started `mpiexec` had leaked a pipe, as `make` does. Such descriptors are now
  declared by the agent. One that could have been read is restored as unusable, since an end of file would be a silent wrong answer.
- The journal's boundary was to be the round's number. Rounds that fail early leave the nodes at different numbers, and a late `MPIX_Checkpoint_save`
  counts on from there. It is now passed at the decision, and numbered like the saves.
- `libra save` during a recovery started round 1 before the node knew that it needed round 0, whose votes were then ignored.
- An image from a job with `--max-restarts 0` had no lease page and no group killer, so a resume with other options was refused or would have run
  unfenced. A rank with images now always has both.
- The capture files were the staging files of the program's own saves. Those are locked per open, and a rank that keeps its file mapped made the agent
  replace it at each image. They also outlive an attempt, when a host may need the memory for a second node.

## Format

| Option | Result |
|---|---|
| Format 3, with reserved region names | An earlier release would start the program and hand it those regions. |
| One more shard per node | Fragment sets, the archive and the repair all count shards by rank. |
| Sections in the shard of a node's first rank, and one flag in the commit record (chosen) | No protocol of `src/storage` changed. The record already had the placement of the series' first checkpoint, which is that of the logical nodes. |

The segment is copied without its free mailbox blocks, and without the send buffer beyond its last message. Each rank publishes that end, so
that the agent need not read an allocator that was frozen in the middle of an update.

## Whose checkpoint

A scan of the program's imports would miss `dlsym` and Python, and would turn images off for a program that links the calls and does not use
them. So each call sets a flag in the segment before it does anything else, and the agent reads the flags while the ranks are frozen. An attempt
that resumes from the program's own save takes no image at all: one from before the program's restore would replace the checkpoint that the
program is about to ask for.

## Checks

Two seeded programs of random messages and collectives ran on 1 to 4 virtual nodes with up to 12 ranks, a quarter of them with three threads, on four
loaded cores. Images followed each other after 10 or 50 ms, and a rank or an agent was killed at random moments, so also during saves and restores.
All 91 runs were correct, through 1,949 restores (823 through agents, 1,126 with direct links) and 62 lost hosts. Three earlier runs with three threads and
a longer workload passed the driver's limit of 90 s; one had just finished and two were still taking images and exchanging messages.

## Cost

Eight ranks of 105 MB on four cores of a loaded virtual machine, as `libra save` reports it. The stall is the agent's, from the start of the round to the thaw.

| Saves | `memcpy`, best of 5, ms | First stall, ms | Later stalls, ms | Storing, s |
|---|---|---|---|---|
| one node, 1.5 s apart | 31 | 157 | 54 to 73, median 65 | 0.5 to 0.7 |
| one node, back to back | 26 | 130 | 59, 55, then 310 to 361 | 0.5 to 0.9 |
| two nodes, back to back | 28 | 129 | 47, 50, then 559 to 665 | 1.2 to 2.1 |

An image has 847 MB for 840 MB of state. The median stall is 2.1 times the `memcpy`. The jump at the fourth image of a quick series coincides with the first deletion
of an old checkpoint, and a pause removes it: the frozen ranks wait for their capture files, which the storage thread opens after its present task.
Only the files on the disk need that thread; opening those in memory on the control thread should remove the jump.

## Not done, in order of value

1. **A resume after an upgrade of Libra.** An image names the build of its agent, and another build refuses it. The mapped libraries are checked and not stored.
   Both belong in files that are stored once per series, beside the attempt record, and that the archive copies. The launcher of a later release would
   then read the commit record, unpack the old `mpiexec` on each host and execute it.
2. **Unchanged pages.** Every image is whole. A delta needs shards that refer to an earlier checkpoint, so retention, repair and the archive must keep
   that one too. Comparing block checksums with the last capture file, which the agent still has, would find the pages without soft-dirty bits.
3. **Slurm's SIGTERM at the time limit** reaches the ranks themselves. `--time-limit`, from the allocation's end, can call `request_final_image` before it.
4. **Moves.** `ImageCapture` and `ImageRestoration` work on one agent's nodes and need no round for that. Missing are a change of address within an epoch,
   and the state of the control links.
