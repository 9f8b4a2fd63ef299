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

## Two roots of a broadcast: fixed, except for a very late root

**Cause.** A root only sends, so it meets no data of another root.

**Tried, and not kept.** A broadcast that synchronizes: with messages it starts with a barrier, and in the shared-memory stage every
member publishes a record that the root waits for. The case then passed, but:

- A program in which the root broadcasts and then sends, while the other rank receives first, completes at 24d291d and ended in a
  deadlock error. The standard does not guarantee that program, but the released manual says that a root can be 64 calls ahead.
- A loop of 4-byte broadcasts on 4 ranks took 0.48, 0.58 and 0.67 us per call instead of 0.26, 0.27 and 0.29; on 4 virtual nodes,
  53, 59 and 60 us instead of 5, 12 and 6.

I had concluded that any fix must make every root wait for all members. That was wrong: only the later root has to fail.

**Fix.** A root exchanges a hash of the communicator and the call's number into a table in the shared memory of the node of rank 0. From
another node it asks that node's agent, which answers whatever its ranks do. A root that finds the hash fails, and so do its receivers.
A valid program has one claim per call, so a false error needs a collision of 64-bit hashes.

**What remains.** No rank knows when all members have passed a call, so the table of 2 MiB overwrites old claims. If 131,072 broadcasts
lie between the two roots' calls, or by chance some thousands on other communicators, the error still comes at the next save or
`MPI_Finalize`. Keeping every claim would leak memory in valid programs, and waiting for a free word is the synchronization above. A word
per live communicator would be exact for blocking calls, but needs a protocol for claims that precede its creation or follow its release
at rank 0; I did not build that.

**Tests.** `test_only_the_first_root_succeeds_and_it_waits_for_no_member`, whose program printed three different results without the fix.
`test_one_of_two_concurrent_roots_fails` replaces the parameter `root` of `test_mismatch_that_no_receive_meets_fails_finalize`, which
asserted that both succeed. Expected to fail: `test_a_second_root_fails_after_many_other_broadcasts`.

**Cases.** `messages/known_k18_mismatched_collective_succeeds`.

**Cost.** Microseconds per call in a loop of 4-byte broadcasts on 2 ranks of a loaded machine, three alternating runs:

| Root | Before | After |
|---|---|---|
| on the only node | 0.34, 0.32, 0.41 | 0.28, 0.35, 0.38 |
| rank 0, of 2 virtual nodes | 6.0, 1.1, 3.3 | 1.1, 0.9, 2.3 |
| rank 1, of 2 virtual nodes | 3.5, 0.6, 1.1 | 44, 73, 56 |

Two packet kinds, and 2 MiB of address space per process. A short broadcast's root sends to rank 0 anyway. Above 32 KiB the claim may
open a connection to that rank's node, so a firewall that blocks new connections can now end a job whose tree already had its own.
