# Files on a host that a node has left and returned to

**Found by** the independent check, on hosts without a shared file system. All had one origin: the file journal and the carried files assumed that an attempt begins with a rollback on the host that wrote its files. A move begins one without.

| Symptom | Cause | Fix |
|---|---|---|
| A rank renames a file, the job moves, the rank writes the file, and a restart refuses: "something else has modified it" | The file was newer than the stamps of the attempt that had renamed it | An attempt also stamps those that it continues |
| A node returns, and sees names that its rank has removed elsewhere. Status 0, wrong files | A section listed only what exists | It also lists removed names, and the new host sets its entries aside |
| After a restart, `mv old new` gave `new/old` | The undoing of a move skipped the directories that it had created | They are set aside too |
| A node returns, and a restart refuses: "something else has moved, removed or replaced it" | The move had replaced files of which that host had undo records | `replaced-G-NODE` voids those records, and the files come from the checkpoint |
| A lost host gets its node back, with what the abandoned attempt wrote | It had missed the rollback | It rolls its own disks back before the files arrive |
| After a node's return and a restart, `mkdir` fails with `EEXIST` | The directory held files and `NAME.replaced-N` of the move, so the rollback took them for the user's and kept it | The rollback removes what a move has put into a directory that the job created |
| The same as the fifth, if the host was lost before the first image, also when a restart puts the node back | Attempts before a checkpoint's oldest ancestor counted as included | An image's ancestors are complete: the first one lists the attempts that moves have continued |

The first version of the sixth fix also took the paths of moves from before the checkpoint, so a directory that was renamed back to such a path refused the rollback. The independent check found that before it was merged.

## Options

| Option | Verdict |
|---|---|
| For the first bug, the last generation that wrote the inode | Built and dropped: `touch` writes no record, so three of eight variants still refused |
| Delete a stale entry | The user may have put a file there since. It is renamed, like a replaced one |
| Find stale entries by the checksums of written paths | The new host would have to search its disks |
| Record a move's changes as an interval of the journal | The cleanest, since a rollback would then undo the move like any other change. But a spare has no root yet, and only the preloaded library can create one. Not built |

Names that no section has had are limited to 1,024 per rank, since a model that uses a new temporary name in each step would otherwise grow its sections for ever.

## Open

A program with its own saves renames a saved file, its node leaves and returns, the file has changed meanwhile, and the job restarts before the next save. The rollback then refuses by name.
The agent sees such a program's files only at a move, so it does not know that the checkpoint carries the old name. Voiding the records of every removed name would instead lose an input that the rank has removed.
Expected to fail: `test_a_restart_undoes_the_rename_of_a_file_that_has_returned`.

The random check then met `EEXIST` once more. A rank had renamed a subdirectory on another host, so the move back set the old one aside as a whole. The rollback knew that new name, but not the entries below it,
and kept the job's directory as not empty. The move now records the whole tree; `test_restart_removes_a_directory_whose_subdirectory_was_renamed_on_another_host` failed before, and passed 20 times in a row afterwards.

A job moves a node and ends before its first checkpoint. The next `--resume-or-start` is a new series: it rolls back the earlier one's journal, but does not read its lists of moved files, so those stay on the new host.
The random check met this once. Expected to fail: `test_a_repeated_job_undoes_the_files_that_a_move_has_written`.

## Checks

After the last of these fixes the outside history audit ran its quick set without the random mixes: 138 scenarios passed, and none reported a violation. Two missed their trigger, a full disk, as [before](early-recovery.md).
One ended with an error of the audit, which found no started rank on the node that it chose; it was not repeated. That audit uses the program's own saves and no moves, so it covers the storage, and not these fixes.
