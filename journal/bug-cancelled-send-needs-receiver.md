# The wait for a cancelled send depended on its receiver

**Found by.** A model tester of messages.

**Symptom.** `MPI_Wait` after `MPI_Cancel` blocked while the receiver was outside MPI, and gave a deadlock error with a false
reason if the receiver had the message from `MPI_Mprobe`.

**Cause.** Only the receiver's answer completed the send, and a send with a pending cancellation was never staged.

**Fix.** After 1 s such a send within a node is staged and completes as not cancelled. The receiver claims the transfer slot
before it withdraws an envelope, so exactly one of the two happens. Synchronous sends, and unstaged ones to another node, still
need the receiver: the match would have to be decided at the sender. `tests/known_issues` has that form.

**Tests.** `StalledSendTest.CancelledSendCompletesWithoutItsReceiver`, `CancellationThatTheReceiverConfirmedSucceeds`.

**Cases.** `messages/cancelled_send_wait_depends_on_receiver`.

**Cost.** A cancellation that used to succeed late now fails.
