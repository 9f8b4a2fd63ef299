# Mismatched collectives returned different results with MPI_SUCCESS

**Found by.** Documented at 24d291d; reproduced by a model tester of messages. Both programs are erroneous.

## Different user-defined operations: fixed

**Symptom.** An allreduce gave 21 on the rank that added and 110 on the rank that multiplied, and the job ended with status 0.

**Cause.** To save hops, several ranks computed the same element, each with its own function.

**Fix.** With a user-defined operation one rank computes each element: messages follow the rooted tree instead of exchanges, and
the shared-memory stage uses slices. This also covers one function that depends on the rank's state, such as its rounding mode.
No library can tell whether two functions are equivalent, so there is no error.

**Tests.** `OperandTest.AllreduceGivesIdenticalResultsWithDifferentUserOperations`.

**Cost.** Such an allreduce has the hops of a reduce and a broadcast, or two rounds instead of one. Predefined operations are unchanged.

## Two roots of a short broadcast: open

A root cannot distinguish a member that is late from one that will name itself as the root: until that member calls, both runs
are identical for it. So the call can fail only if every root waits for all members. With anything less, two roots that hear from
disjoint sets of members both succeed. The mismatch is reported by the next save or `MPI_Finalize`, so no checkpoint has its results.

**Test.** `test_broadcast_with_two_roots_gives_equal_results_or_an_error`, expected to fail.

**Cases.** `messages/known_k18_mismatched_collective_succeeds`: its mode `operations` passes, and `roots` fails.
