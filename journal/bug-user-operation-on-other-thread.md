# A user-defined operation ran on another thread, with that thread's rounding

**Found by.** A model tester of collectives.

**Symptom.** The members of one `MPI_Allreduce` got different bits.

**Cause.** Any thread in the library resumed any collective.

**Fix.** Only the calling thread resumes a blocking call with a user-defined operation. Every such call runs in the floating-point
modes with which it started.

**Tests.** `UserOperationTest.RunsInTheCallersModeWhileAnotherThreadListens`.

**Cases.** `messages/user_operation_runs_on_other_thread_with_wrong_rounding`.

**Cost.** Two mode switches per step of such a reduction. It was not timed.
