# The test of a crash during an isave was intermittent

**Found by** CI, under ASan: `test_a_repeated_crash_ends_the_job_and_keeps_the_earlier_checkpoint[unconfirmed_isave]` listed the
steps 20, 20 and 10 where it expected 20 and 10. One of four later runs of the fault tests on a loaded machine failed in the same way.

**Cause.** The test was wrong. It kills a rank while an `MPIX_Checkpoint_isave` runs, and so may end the job after the commit
records are written and before the save is confirmed. A save must not delete anything at that point, and the manual says that such
a save may be listed as complete. With `strace -e inject=unlink,unlinkat,rmdir:delay_enter=30000` the same listing appeared in the
one run that was made. With a blocking save, five kinds of injected delay each left 20 and 10, so the other cases keep their assertion.

**Fix.** That case also accepts the interrupted save in the first listing. Every case now goes on to resume, and requires step 20
intact and exactly 20 and 10 afterwards. Workload, limits and timing are unchanged.

**Cost.** One more short job per case. The product is unchanged.
