# Held envelopes stalled safe programs and MPI_Finalize

**Found by.** A model tester of messages.

**Symptom.** Programs that need no buffering got a deadlock error after an earlier overdraft or suspicion, and `MPI_Finalize` hung
in silence.

**Cause.** The permission to overdraw was permanent and applied to tests too, and negative credit held new envelopes even after
the permission had ended.

**Fix.** `OverdraftPolicy`. A certain deadlock of blocking sends permits an overdraft only in single-threaded waits that need all
their requests. Any wider permission, or an overdraft out of send order, marks the program as possibly safe, and a later stall
then releases the envelopes instead of ending the job. Once the permission is revoked, as `MPI_Finalize` does, negative credit
holds nothing.

**Tests.** `StalledSendTest.RevokedOverdraftHoldsNoLaterEnvelope`, `NoEnvelopeIsHeldAfterTheReleaseOfFinalize`,
`OverdraftPolicy.*`, `test_safe_phase_completes_after_an_overdraft`.

**Cases.** `messages/earlier_overdraft_deadlocks_later_safe_phase`, `messages/slow_wildcard_sender_deadlocks_safe_program`,
`messages/send_held_during_finalize_hangs_job`.

**Cost.** More programs can exceed the receiver's limit by 192 B per released envelope; at `MPI_THREAD_MULTIPLE` that replaces the
deadlock error for overtaking too many messages. It was not timed.
