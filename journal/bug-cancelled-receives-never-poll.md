# A loop of cancelled receives never got an arrived message

**Found by.** A model tester. Case: `loop_of_cancelled_receives_never_polls`.

**Symptom.** A rank that polled only by `MPI_Irecv`, `MPI_Cancel` and `MPI_Wait` left a message in its mailbox for all 300 iterations.

**Cause.** None of the three calls read the mailbox: the wait found its request complete.

**Fix.** A cancellation that succeeds at once is followed by one poll, so a later receive finds the message. A poll before it would change the outcome of the cancellation itself. A failed job does not poll.

**Test.** `test_a_loop_of_cancelled_receives_gets_an_arrived_message` fails without the fix.

**Cost.** One poll per such cancellation. It can match another posted receive, whose cancellation then fails, as the standard allows.
