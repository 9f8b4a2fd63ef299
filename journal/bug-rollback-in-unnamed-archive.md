# A job voided checkpoints of an archive that it had not read

**Found.** By model testers, at 24d291d. A rollback in a backup of D voided all of the live archive. After a rollback without the
archive, the given-up steps returned and the new ones were deleted. A restored backup that was continued lost its steps to the
archive's abandoned branch.

**Cause.** The decision was written to every archive that D's records name, with a generation and a void range that were planned
without reading it. Two histories of one series were merged by version alone.

**Fix.** Such an archive is read before the generation is fixed, and gets only an attempt record without any void range. After an
unreadable one the job skips 100,000 generations. A job that names both directories refuses if one ends with a save whose job the
other does not know, and that save is later in time than the selected one or shares a generation with another job's. That missed
a branch that shares no kept generation and is not later by the recorded times.

**Ancestors.** A commit record of format 3 lists the last version and the job of each generation that it descends from. A resume is refused if the last confirmed checkpoint of one directory is neither an
ancestor of the selected one nor given up. An unconfirmed last save in D is no branch, so the `confirmed` file is now synced before the verdict: one more directory sync per node and save.
`test_branch_with_an_earlier_save_is_not_deleted` and `test_branch_from_a_backup_of_a_running_job_does_not_delete_its_later_save` fail without the fix; `BranchSimulation` also checks that an old D is no branch.
Its first version interrupted rollbacks too, and 3 of 2,000 seeds were refused. The traces show real branches: a plain resume took the checkpoint that the interrupted rollback had fetched, and no record gave up the later step.
The first version of the fix refused `interrupt_during_commit_blocks_resume_from_sealed_archive`: it trusted `confirmed_versions`, to which the hosts' evidence adds an unconfirmed last save.
`RecoveryPlanTest.TakesOnlyAConfirmedSaveAboveASealForABranch` fails with that version.

**No fix is possible** for branches whose first saves both precede the recorded ancestors, as after jobs of an earlier release. A has then deleted every record of the generation that D ends with. So D and A
hold the same records as when that generation is an ancestor of A's, which is the ordinary return to hosts with an old D.

**Tests.** `tests/integration/test_archive_ownership.py`, and `RollbackHistory.ALaterSaveWithALowerVersionIsAnotherBranch`.

**Cases.** `going_back_in_backup_copy_voids_all_archived_checkpoints`,
`going_back_without_archive_option_lets_given_up_checkpoint_return`, `restored_backup_loses_confirmed_steps_to_abandoned_archive`.

**Cost.** One more round per unnamed archive. That archive keeps the given-up checkpoints, which an override can reach once D is
lost. Clocks that differ by more than the time between two jobs' saves can make an old D of format 2 look like a branch. Earlier releases cannot read format 3.
