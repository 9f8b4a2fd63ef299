# Output on a host's own disk

## Problem
A checkpoint survives the loss of two hosts, but the history file on the writer's disk did not. The rank continued on a spare without it.

## Options
| Option | For | Against |
|---|---|---|
| The files go into the rank's shard, whole (chosen) | They get the erasure code, repair, archive, `--resume-from` and every placement rule, with no new protocol | Each save stores them again, hence the limit of 256 MiB per rank |
| Each shard holds only the changed blocks | Cheap saves | Storage keeps and repairs two checkpoints, and a chain needs all of them |
| Packs of changed blocks, replicated beside the checkpoints | Cheap saves, no limit | A second store with its own holders, repair, garbage collection and archive. Not built |
| Ranks send their files to partner ranks | No change to the agent | `MPIX_Checkpoint_isave` would wait for other ranks, and images have no call |

Storage now [shares unchanged pages](unchanged-pages.md), so the wire and the disks no longer set the limit. What remained was the copy in memory, which must be from the moment of the save.

| Option for larger files | Verdict |
|---|---|
| Read the file after the thaw, and apply the journal's undo records | No stall at all, but a write that the journal misses would give a wrong file in silence. Not built |
| Take unchanged files from the last shard | The rank would need a protocol with the agent for each file, and a growing file is never unchanged. Not built |
| A private copy on the checkpoint's disk, updated by comparison (chosen) | The same code serves a rank and the agent, and takes only page cache. It costs disk space, and a stall of two reads of each changed file |

The limit is now 16 GiB per node, because a restart verifies all of it and the next save sends it again. A move still carries only what fits the memory.

## Which file counts
Hosts that look separate can share a disk, as in every test on one machine, or when a node is the NFS server. Writing a rank's copy over such a file would undo the other ranks' writes.
So a file that is still the saved one, by file system id, inode and birth time, is left to the journal. Clones of a virtual machine agree in all three, so the
host name or the boot id must agree too.

At first a finished file that was missing or different was always written again. That displaced the result of a user's post-processing. Taking it for the user's whenever its directory is
the same would lose it on a disk that was emptied. It now stays missing only if another saved file has survived too.

## Inputs
Each rank stores checksums of the small files that it read at its start. A pointer file that all ranks read and one rewrites must not count, and no rank knows what the others write. Comparing
modification times with the checkpoint's would miss an edit during the run. So each section also has checksums of the paths that its rank wrote, and `--resume-or-start` takes two
rounds: the changed inputs, then those of them that any rank wrote. It follows the rollback, because a file may have been written for the first time after the checkpoint.

## A restarted program that truncates a carried file
On a new disk it got no `NAME.before-restart-N`, because the journal's marker for the open file stayed on the lost one, so the history was gone two saves later. The output section says which files were open, and the journal
now takes those as marked (`test_keeps_an_open_file_that_the_resumed_program_truncates_on_another_disk`). Marking every carried file would leave a copy and a warning for each status or restart file that a model rewrites.

## Open
- The same for a closed file that had grown. The section would need a flag for that. Expected to fail: `test_a_growing_file_that_is_created_afresh_on_another_disk_is_kept`.
- `libra checkpoints --extract` skips the section.
