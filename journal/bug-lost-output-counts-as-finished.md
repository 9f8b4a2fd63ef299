# A job with status 1 for lost output counts as finished (open)

Found by a model tester. **Case:** `job_with_lost_output_counts_as_finished`. With stdout on a full disk the ranks return 0 and `mpiexec` 1, and the next `--resume-or-start` is refused. `--resume` works.

**Cause.** The nodes record the finish with the ranks' outcome. Output and the run report are written afterwards, by each agent and by the launcher, and no round follows that.

**Not fixed.** The mark would have to wait for a stdout that may block for ever, and a job that is killed meanwhile would be continued although its ranks have finished. The manual now defines a finished job by its ranks.

**Test.** `test_a_job_whose_output_is_lost_is_continued`.
