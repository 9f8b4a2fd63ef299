# An old disk hides that a job has finished after a rollback

**Found by** a model tester (`finish_after_rollback_is_hidden_by_a_spare`). 4c0c8a6 has it too. `--resume-or-start` continues from the right checkpoint where it should refuse; nothing is lost.

**Cause.** The merge of two inventories kept the highest finished version, also if a rollback had given it up.

**Fix.** A finish that is recorded beside the later decision replaces a higher one that this decision has given up. The spares' summary needs no change, since it is merged into the nodes' inventory by the same rule.

**Rejected** by reasoning, each with a test that guards against it:

- Omitting void versions. A job that goes back to an earlier job's last checkpoint would count as finished (`test_an_old_finish_does_not_end_a_job_that_goes_back_to_it`).
- Using the rollbacks of either side. The archive keeps the record of a rollback that was undone (`test_a_job_that_undoes_a_rollback_is_finished_in_the_archive`).

**Test.** `test_a_job_that_finishes_after_a_rollback_is_finished_beside_an_old_disk` fails without the fix.
