# A busy member hid a deadlock in a collective

Found by a model tester. Cases: `busy_member_hides_deadlock_in_collective`, `pending_ibarrier_hides_deadlock_in_shared_memory_stage`.

**Symptom.** Rank 1 waited in `MPI_Allreduce` and rank 3 in `MPI_Recv` from rank 1. Nothing was reported while rank 0 computed.

**Cause.** A collective reported only the current hop of its algorithm. That led to a running leader, which released the rank.

**Fix.** A wait for a collective also names the members without which no algorithm has the result: all for a barrier, an allreduce,
an allgather, an alltoall, a block reduce-scatter and the root of a reduce or gather; the root for a broadcast or scatter. The next
round asks every waiting rank how many calls it has started on those communicators, and a blocked member that has not started the
call blocks it. The collectives of `MPI_Finalize` have no number, so there the member's current call decides. The v and w forms,
scans and `MPI_Reduce_scatter` name the peers whose data is in this rank's result (`Collective::needs_peer`); the list is made only
for a report. On an intercommunicator the members are those of the remote group.

**Rejected.** The same edge for background tasks is unsound, since a task sends before all members have started. A further
`PendingOperation` would have raised the message count that wakes a sleeping rank. Counts for all communicators in every report
have no bound.

**Tests.** `tests/fault/test_hidden_deadlocks.py`: `test_a_busy_member_*`, `test_busy_members_*`, `test_a_pending_barrier_*`, and `started_member` for the converse.

**Cost.** Such a deadlock takes one more round (1 to 4 s) than others.

## Persistent collectives

Found by a later model tester. Case: `persistent_collective_hides_deadlock_behind_busy_member`.

**Symptom.** The same deadlock got no report with `MPI_Allreduce_init`, `MPI_Start` and `MPI_Wait`.

**Cause.** A persistent collective takes its number once, so a member that had initialized the request counted as having started every execution.

**Fix.** A communicator counts the starts of each live persistent collective. A wait names the execution as well, in one edge per request, and the next round
asks for the counts of those requests. One count per communicator would be unsound, since members may start their requests in different orders. A member
that is ahead, or has freed the request, blocks nobody.

**Tests.** The program of `test_busy_members_hide_no_deadlock_in_a_persistent_collective` got no report in 25 s without the fix.
`test_persistent_collectives_in_different_orders_and_executions_are_no_deadlock` is the converse.

**Cost.** A map lookup per `MPI_Start`, and new fields in queries and reports. To bound them, a wait for all names its first 16 incomplete persistent collectives, and a
round asks for 256. The others have only the edges of their current hop, as before.

## A member without the communicator

Found by the same model tester. Case: `missing_communicator_hides_deadlock_behind_busy_member`.

**Symptom.** No report if the blocked member had not called `MPI_Comm_dup` yet, had freed the duplicate, or had not yet needed the union of an intercommunicator.

**Cause.** Its report had no count for that context, which meant that it might have started the call.

**Fix.** A rank keeps the final counts of its last 256 destroyed communicators, and the highest context that this ring has overwritten. Contexts are never reused, so a higher
one that is neither live nor in the ring has the count 0. For a lower one the report still has no count. Reporting 0 for every missing context would be unsound: the root of a
broadcast can free the communicator before the others have the data.

**Tests.** The three programs of `test_a_member_without_the_communicator_hides_no_deadlock` got no report in 20 s without the fix. `test_a_root_that_has_freed_the_communicator_is_no_deadlock` is the converse.
This converse and that of the persistent collectives both fail in a build that reports the count 0 instead.

**Cost.** 6 KiB per rank, and up to 16 more counts per report, since a rank cannot tell whether it is a member of a communicator that it lacks.

**Still open.** The constructors from a group have no communicator and no call number, so a report cannot show whether the group's rank 0 has already sent its context. That needs a count per
group and tag, which I did not build: `test_a_busy_member_hides_no_deadlock_in_a_group_construction`. A freed persistent request keeps no count either.
