# An old discard deleted a run that had been resumed from the archive

Found by a model tester in a random history; 24d291d and 4c0c8a6 have it too. **Case:** `old_discard_deletes_run_resumed_from_archive`.

**Symptom.** A discarding job was killed before its first copy, and the run was resumed from the archive on other disks and sealed. A later `--resume-or-start` on the first disks started from step 0 and deleted the run.

**Cause.** The pending discard stayed in the archive for ever, and counted as soon as a checkpoint directory showed it applied.

**Fix.** A job that continues a run deletes the records of its pending discards when it unseals the archive, which needs no space. A pending discard also does not count against a sealed run,
since a discarding job removes the seal first. That covers archives in which an earlier release has left the record, unless the run is unsealed: those files are the same as after a discard that came last.

**Test.** `test_resume_from_the_archive_cancels_a_discard_that_has_not_reached_it`. Its three cases fail without the fix.

**Cost.** The first disks are refused beside that archive, as `conflicting job ids`.
