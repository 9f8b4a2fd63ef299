# MPI_Finalize and the job succeeded after a deadlock

Found by a model tester. Case: `finalize_succeeds_after_mismatch_deadlock`.

**Cause.** After a raised error `MPI_Finalize` skipped its steps and had no error to return. The exit status looked only at the ranks'.

**Fix.** `MPI_Finalize` repeats the rank's deadlock error, and the coordinator turns status 0 into 1 if a deadlock was reported.

**Test.** `test_an_ignored_deadlock_fails_finalize_and_the_job`.

**Cost.** A program that handles a deadlock and returns 0 now ends with status 1.
`test_scale_benchmark_reports_every_case` ends with such a deadlock and expected 0. It now expects 1, and no other message than the deadlock's.
