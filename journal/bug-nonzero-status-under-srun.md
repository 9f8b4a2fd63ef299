# Under srun, a nonzero status after `MPI_Finalize` counted as a finished job

**Found by** a model tester (`nonzero_status_under_srun_counts_as_finished`). A model that returns 3 to ask for a resubmission was refused by `--resume-or-start`.

**Cause.** The agent is not the parent of such ranks, and saw only that their sockets closed.

**Fix.** A rank sends the argument of `exit` to its agent.

**Test.** `test_a_job_under_srun_that_returns_a_nonzero_status_has_not_finished` fails without the fix. **Cost.** One message.

**Still open.** A signal or `_exit` after `MPI_Finalize`, and a wrapper's own status, reach only Slurm, which ends the agent with the tasks. Counting every exit without that message as a failure would fail programs
that end with `_exit(0)` or `exec`. Expected to fail: `test_a_job_under_srun_that_is_killed_after_finalize_has_not_finished`.
