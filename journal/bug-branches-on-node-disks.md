# A resume on the disks of two continuations took the abandoned one and deleted the other

**Found by** a model tester (`branches_on_node_local_disks_resume_older_step`, with and without a backup). 24d291d has it too. A resume went from step 50 back to step 5, and deleted step 50.

**Cause.** Jobs on different hosts can continue one checkpoint without knowing of each other. The highest version then belongs to the branch with more attempts, and branches were compared only between D and A.

**Fix.** A new job is refused if a confirmed checkpoint that no rollback has given up is no ancestor of the selected one, and has a later step or time. Libra cannot know which branch the operator wants; the error names both choices.
An abandoned branch with an earlier step and time does not prevent a resume, since a repaired host with old data is ordinary.

**Tests.** `test_a_disk_with_an_abandoned_branch_does_not_replace_a_later_step` and `BranchSimulation.TakesNoEarlierStepFromAnotherNodeDirectory` fail without the fix. 1,500 seeds of the latter pass with it.

**Cost.** That refusal. Checkpoints of formats 1 and 2 have no ancestors, so the known issue on continuations that an earlier release saved holds for the disks of D too.

**After a rollback.** A model tester of this fix (`rollback_on_one_branch_deletes_later_branch`) showed that a rollback's range also covers the versions of a branch that it never saw. A checkpoint in that range now counts if it was saved after the selected one.
The case `rollback` of `test_an_old_host_does_not_delete_a_run_that_has_continued_elsewhere` fails without that.

**With no save after the rollback** there was no time to compare. The attempt record now has the time of the last rollback. A checkpoint in its range is a conflict if it was saved later, or if an attempt that cannot have known of the rollback has started later and has saved or resumed it.
The first version counted any later attempt, which a model tester showed to refuse a valid resume (`test_a_resume_of_the_base_of_a_rollback_on_an_old_disk_is_no_conflict`, which fails with that version).
That time is raised to the latest one that the job has read, so a slow clock never contests what the rollback has seen (`RollbackHistory.ARollbackWithASlowClockIsLaterThanTheRecordsThatItHasRead`).
The two rollback cases of `test_an_old_decision_does_not_delete_a_restored_backup` fail without the fix. A rollback of an earlier release has no time, and still covers its whole range. Of a spare, only the time of the last save is known.

**The listing** omitted a confirmed checkpoint that the other continuation had voided, and a run that had continued after its discard. **The conflict of equal versions** named no remedy. Both were noted by a model tester.
`test_the_listing_has_both_continuations` and `test_the_conflict_of_equal_versions_names_its_remedy` fail without their fixes.

**On a spare.** The same tester (`later_branch_on_a_spare_is_deleted`) showed that the host with the later step becomes the spare, whose records no survey reads. The resume evidence now has each spare's last confirmed save.
`test_a_later_continuation_on_a_spare_refuses_the_resume` fails without that. The first version missed a spare's void save with an equal or higher version (`voided_later_save_on_a_spare_is_deleted`), which the test now covers. A spare keeps its files after `--allow-older-checkpoint`, so the refusal returns until they are removed or the run has passed their step.

**A rollback after the other branch's saves** (`rollback_after_the_later_branch_deletes_it`, same tester). A higher step in a rollback's range also counts if the selected checkpoint descends from another job of that generation.
`test_a_rollback_does_not_give_up_another_jobs_save_of_the_same_generation` fails without that. A branch of another generation in that range stays open: `--allow-older-checkpoint` gives up such checkpoints of absent hosts on purpose.
