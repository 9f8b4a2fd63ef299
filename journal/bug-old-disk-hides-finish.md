# An old disk hides that a job has finished after a rollback (open)

**Found by** a model tester (`finish_after_rollback_is_hidden_by_a_spare`). 4c0c8a6 has it too. `--resume-or-start` continues from the right checkpoint where it should refuse; nothing is lost.

**Cause** (by reading). The merges of `SeriesSummary` and `SeriesInventory` keep the highest finished version, also if a rollback has given it up.

**Fix to try.** Omit void versions in those merges. It was not tried.

**Test.** Expected to fail: `test_a_job_that_finishes_after_a_rollback_is_finished_beside_an_old_disk`.
