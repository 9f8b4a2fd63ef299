# What happens around a move

## A host that is lost after the commit

Once a move is the attempt's cause, no verdict can replace it, so the restart said only "the move has failed". The coordinator now adds a verdict's line for every node that it must replace and that the cause does not name,
whatever the cause. Only a quorum does: the nodes that a minority does not hear may be healthy. `SeededMoves` and the matrix of `test_move_phase_faults.py` require the name.

## Commands

| Option | Verdict |
|---|---|
| The command reconnects whenever its socket closes | It cannot tell a move from a restart, after which the state that the user asked to save is gone. Not built |
| The socket and its clients pass to the next attempt of a move (chosen) | Covers an abandoned image, and a request that arrives during the move. Before, a `libra stop` that met an automatic move was lost |

A host that the node has left answers that the command should ask another agent, which succeeds with virtual nodes. A host that a restart has replaced closes its clients; they used to wait for ever.

One rank's crash during a drain ended all drained agents at once, with their notice unused, and with their disks. A drain now outlasts one restart. It does not outlast two, since a host that is shutting down may kill its ranks in every attempt.

## The time in which the checkpoint needs the drained disks

With eight of 32 one-core hosts, the ranks had left after 21 s, and the next image was confirmed after 45 s (`real-machine-runs.md`, run 11). **That gap is not closed.**

| Option | Verdict, by calculation from that run |
|---|---|
| Files first | The pause of 16 s carried one state per host, and the files are 1.25 states. The ranks would leave after about 38 s, so a notice of 30 s would lose them and the checkpoint |
| The old hosts send the files after the pause | They have 9 s left for 20 s of bytes, and would slow the image that makes those files needless |
| Keep the ranks frozen until that image | A lost host still ends the job, and every such drain would cost 24 s more |

The hosts cannot send two states in their notice, so one has to wait. The gap needs more omitted hosts in one group than the redundancy: with groups of ten, about one in twelve drains of eight random hosts of 256.

What holds in the gap is now tested: the job continues if the hosts vanish; a failure then ends it with the missing ranks named, and neither a restart nor `--resume-or-start` begins from the start or rolls output back.
Wrong belief: that the existing test held the gap open. Its disk fault matched no file, so the image was confirmed at once. A drained agent that timed out also claimed that its ranks could not be moved; it now says what is missing.

Where the files can be rebuilt, that happens in the pause: 6 s for 3.6 GB. Doing it after the release needs a further phase of the recovery, and was not built.

## A preparation without a core

On one-core hosts with 128 ranks, the host that a job waits for has all ranks runnable, and its transfer thread got 5.5 s of processor time in 205 s. A move prepared for over 220 s with images paused,
and a drain for 21 s of its notice of 30 s. Frozen ranks leave the thread the core, so each old host now limits its preparation.

| At the limit | Action | Reason |
|---|---|---|
| the scan's copy is in progress | it sends nothing afterwards | |
| the files will be complete or omitted within 10 s | the transfer drops its remaining pages, and ends normally | A cancelled transfer loses the files that it has sent |
| they will not, or the offer has no reply | the transfer is cancelled, and the final pass has the files | That pass measures the rate again, with the whole core, so a host that is only starved keeps the redundancy if it can |
| pages are being sent ahead | it stops after 10 s more | |

`test_preparation_that_does_not_advance_is_left_to_the_pause` stops the transfer by a disk fault. No test starves it of the processor.

## The simulation

- Half of the drained hosts whose disks are needed lose them when the ranks start.
- The model no longer excuses a job whose only new hosts die in the milliseconds before the vote. 4 of 16,000 seeds end that way. It is the loss of all nodes, and is a known issue.
- The open seed with redundancy 0 had a former host that was paused as a spare. Only silent nodes counted as hosts that may return; silent spares that have been nodes now do too. `AFormerHostWithTheOnlyCopyIsAwaitedWhileItIsPaused` fails without that.
- Another seed found [a resume that scattered an image](bug-resume-scatters-image.md).

`test_large_ranks_are_sent_ahead` had failed with 6,434,522 bytes sent ahead, which is no multiple of a page. The event then counted bytes after compression, which depends on the load; 97b1cb16 changed that six minutes later.
