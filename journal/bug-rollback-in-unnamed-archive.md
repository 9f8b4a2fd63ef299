# A job voided checkpoints of an archive that it had not read

**Found.** By model testers, at 24d291d. A rollback in a backup of D voided all of the live archive. After a rollback without the
archive, the given-up steps returned and the new ones were deleted. A restored backup that was continued lost its steps to the
archive's abandoned branch.

**Cause.** The decision was written to every archive that D's records name, with a generation and a void range that were planned
without reading it. Two histories of one series were merged by version alone.

**Fix.** Such an archive is read before the generation is fixed, and gets only an attempt record without any void range. After an
unreadable one the job skips 100,000 generations. A job that names both directories refuses if one ends with a save whose job the
other does not know, and that save is later in time than the selected one or shares a generation with another job's. A lineage in
the attempt record would be exact, but needs a new format and does not cover existing directories. So a branch stays undetected if
it shares no kept generation and is not later by the recorded times, which format 1 lacks.

**Tests.** `tests/integration/test_archive_ownership.py`, and `RollbackHistory.ALaterSaveWithALowerVersionIsAnotherBranch`.

**Cases.** `going_back_in_backup_copy_voids_all_archived_checkpoints`,
`going_back_without_archive_option_lets_given_up_checkpoint_return`, `restored_backup_loses_confirmed_steps_to_abandoned_archive`.

**Cost.** One more round per unnamed archive. That archive keeps the given-up checkpoints, which an override can reach once D is
lost. Clocks that differ by more than the time between two jobs' saves can make an old D look like a branch.
