# Unequal execution counts of a persistent collective cancelled in the digest

**Found by.** A model tester. Case: `persistent_execution_counts_cancel_in_digest`. The program is erroneous.

**Symptom.** Three ranks executed one `MPI_Bcast_init` request 2, 3 and 1 times. A save and `MPI_Finalize` succeeded.

**Cause.** Every execution added the same term, with the weight -2 on rank 0 and 1 on the others. The sum was zero whenever rank 0's count was the mean.

**Fix.** The term is a hash of the call's id and the execution's index within its request, so the order of the starts does not matter. The id itself is unchanged:
a deadlock error compares the ids of two ranks' pending calls, which may be different executions of one request.

**Test.** The program of `test_unequal_execution_counts_of_a_persistent_collective_fail_finalize` ended without an error before the fix.

**Cost.** One more hash per `MPI_Start`.
