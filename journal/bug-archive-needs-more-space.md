# The archive or D needed space for more than three checkpoints

**Found.** By model testers, at 24d291d. Every later copy failed after a killed copy, a failed job or a rollback. A save failed
after a return to an archived step. The last copy failed if A had been moved away.

**Cause.** A deleted files only after a successful commit, and never those of a series without a commit record. D kept both
given-up checkpoints beside the fetched one. The last copy trusted an earlier one.

**Fix.** Node 0 deletes before each copy: temporary files of earlier generations, void and uncommitted versions below the new one,
and the shards of series without any commit record. D drops the given-up checkpoints that A has. A failed commit after a skipped
copy is followed by a real one.

**A has neither given-up checkpoint.** D keeps both, since they are the only copies and the manual promises the undo until the next confirmed save. Deleting one at the rollback would break that promise
without need. Instead a save that lacks space deletes the older one and is repeated; its confirmation would delete both anyway. If the repetition fails or is interrupted, the undo reaches only the newer one.
`test_going_back_to_an_old_archive_needs_space_for_three_checkpoints` uses a file system for 3.5 checkpoints and fails without the fix. It replaces an expected-to-fail test that counted directories.

**Series without a commit record** (K60) kept their directories in A for ever. A commit now deletes them, unless they record a discard that the job's own record lacks.
`test_series_without_a_commit_record_is_deleted_from_the_archive` fails without that.

**After a discard** (`discard_after_killed_copy_never_fits_archive`, by a model tester; 4c0c8a6 has it too) the remains of the discarded run's killed copy stayed, so no copy of the new run ever fitted.
The deletions before a copy now cover the series that its commit would delete. Their last two checkpoints stay until that commit, as before. `test_remains_of_a_discarded_run_are_deleted_before_a_copy` fails without that.

**Tests.** `tests/fault/test_storage_space.py` and `tests/integration/test_archive_ownership.py`.

**Cases.** `killed_copy_leaves_temporary_files_that_block_archive`, `going_back_to_unarchived_step_fills_archive_permanently`,
`going_back_to_archived_step_needs_space_for_four_checkpoints`, `discard_leaves_incomplete_copy_in_archive`,
`moved_archive_fails_last_copy`.

**Cost.** Undoing such a rollback needs the archive.
