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
One double on 4 ranks of a loaded machine, three alternating runs: 0.90, 0.76 and 0.82 us at 24d291d against 1.12, 1.19 and 1.45;
on 4 virtual nodes, 33, 29 and 35 us against 34, 41 and 48.

## Two roots of a short broadcast: open

A root cannot distinguish a member that is late from one that will name itself as the root: until that member calls, both runs
are identical for it. So the call can fail only if every root waits for all members. With anything less, two roots that hear from
disjoint sets of members both succeed. The mismatch is reported by the next save or `MPI_Finalize`, so no checkpoint has its results.

**Tried, and not kept.** A broadcast that synchronizes: with messages it starts with a barrier, and in the shared-memory stage every
member publishes a record that the root waits for. The case then passed, but:

- A program in which the root broadcasts and then sends, while the other rank receives first, completes at 24d291d and ended in a
  deadlock error. The standard does not guarantee that program, but the released manual says that a root can be 64 calls ahead.
  Any fix has this effect, by the argument above, so it would trade a late error for a broken program that follows the manual.
- A loop of 4-byte broadcasts on 4 ranks took 0.48, 0.58 and 0.67 us per call instead of 0.26, 0.27 and 0.29; on 4 virtual nodes,
  53, 59 and 60 us instead of 5, 12 and 6.

**Test.** `test_broadcast_with_two_roots_gives_equal_results_or_an_error`, expected to fail.

**Cases.** `messages/known_k18_mismatched_collective_succeeds`: its mode `operations` passes, and `roots` fails.
