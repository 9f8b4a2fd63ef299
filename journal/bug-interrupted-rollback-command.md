# The command that an interrupted rollback printed did not go back

Found by a model tester of storage and launch. **Case:** `interrupted_rollback_prints_command_that_resumes_later_step`.

**Cause.** The printed command always omitted the rollback options, even before the job had recorded its decision.

**Fix.** Until a checkpoint is announced, a job with such an option prints its own command. It costs nothing.

**Test.** `test_a_job_that_is_lost_before_its_rollback_prints_a_command_that_goes_back`.
