# The wait for a cancelled send depended on its receiver

**Found by.** A model tester of messages.

**Symptom.** `MPI_Wait` after `MPI_Cancel` blocked while the receiver was outside MPI, and gave a deadlock error with a false
reason if the receiver had the message from `MPI_Mprobe`.

**Cause.** Only the receiver's answer completed the send, and a send with a pending cancellation was never staged.

**Fix.** After 1 s such a send within a node is staged and completes as not cancelled. The receiver claims the transfer slot
before it withdraws an envelope, so exactly one of the two happens.

A synchronous send within a node is withdrawn instead, by a compare-and-swap on its slot. The receiver makes the opposite one before
each match or probe, and discards an envelope for which it loses. Until the receiver has answered, the withdrawal stays in the
envelope balance of `MPI_Finalize`: a model tester noticed that it could otherwise make that negative, and
`WithdrawnSendTest.EnvelopeBalanceDoesNotBecomeNegative` confirmed it.

**What remains.** An unstaged send to another node still needs its receiver, as do one that does not fit into the send buffer and a
synchronous one that a probe has found. Between nodes no word is shared. If the sender decided, the receiver would have to undo a match
that later messages have already passed, or stop matching for a round trip at each rendezvous. If the receiver's progress thread
answered, every MPI call would have to exclude it with an atomic operation. Both are possible, but change the path of every halo for
a deprecated use of `MPI_Cancel`, and I built neither. `test_wait_for_a_cancelled_send_to_another_node_is_local` is expected to fail.

**Tests.** `StalledSendTest.CancelledSendCompletesWithoutItsReceiver`, `CancellationThatTheReceiverConfirmedSucceeds`,
`WithdrawnSendTest.*`, and `test_wait_for_a_cancelled_synchronous_send_is_local`, which was an expected failure before.

**Cases.** `messages/cancelled_send_wait_depends_on_receiver`.

**Cost.** A cancellation that used to succeed late now fails. A rendezvous within a node reads its slot once more, and a probe reads it too.
