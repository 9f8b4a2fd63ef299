# The archive or D needed space for more than three checkpoints

**Found.** By model testers, at 24d291d. Every later copy failed after a killed copy, a failed job or a rollback. A save failed
after a return to an archived step. The last copy failed if A had been moved away.

**Cause.** A deleted files only after a successful commit, and never those of a series without a commit record. D kept both
given-up checkpoints beside the fetched one. The last copy trusted an earlier one.

**Fix.** Node 0 deletes before each copy: temporary files of earlier generations, void and uncommitted versions below the new one,
and the shards of series without any commit record. D drops the given-up checkpoints that A has. A failed commit after a skipped
copy is followed by a real one. Still open: if A has neither given-up checkpoint, D keeps both, since they are the only copies.

**Tests.** `tests/fault/test_storage_space.py` and `tests/integration/test_archive_ownership.py`.

**Cases.** `killed_copy_leaves_temporary_files_that_block_archive`, `going_back_to_unarchived_step_fills_archive_permanently`,
`going_back_to_archived_step_needs_space_for_four_checkpoints`, `discard_leaves_incomplete_copy_in_archive`,
`moved_archive_fails_last_copy`.

**Cost.** Undoing such a rollback needs the archive.
