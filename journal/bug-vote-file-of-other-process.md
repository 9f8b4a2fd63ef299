# A vote file was read or replaced by a process that did not own it

Found by model testers at 24d291d. A job on a copy of a running job's directory joined the original; a restored backup let both sides of a cut continue (K16); and a refused second
job or a standby overwrote a member's vote, so that a later restart lacked its majority.

Cases: `job_on_copy_of_running_directory_joins_original_job`, `known_k16_snapshot_rollback_lets_both_sides_continue`,
`refused_second_job_destroys_votes_of_running_job`, `standby_overwrites_vote_in_shared_directory`.

## Cause

`D/node-I/vote` was valid wherever it was found, and every agent with that index wrote it.

## Fix

The file names its own directory, inode and creation time, and is ignored if they differ. The path alone would miss a copy on another host, and the inode alone one that
the file system reuses. Its writer keeps the file locked with `flock`. While another process has that lock, a rerun gets no vote from the file, and only the first write of a replacement
overwrites it. A lock on the directory was tried first; the standby kept it, and so took the vote from the rerun of its replacement. An agent that stands by under a raised slot writes nothing, since no rerun can continue its vote.

A rollback of the block device or of the whole machine keeps inode and time, and no local check can detect it. Without `flock`, a refused
job still overwrites the votes; that costs a majority, not safety.

## Tests

`VoteFileOwner.*` in `tests/unit/agent/vote_file_test.cpp`.

## Cost

A directory that was copied or moved gives no vote until the next attempt. A start beside a live agent of the same directory waits 2 s.
