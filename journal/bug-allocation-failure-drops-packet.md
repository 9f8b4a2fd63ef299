# A failed allocation dropped a message

**Found by.** A model tester of messages.

**Symptom.** After one `MPI_ERR_NO_MEM`, later calls succeeded and a receive got the next message.

**Cause.** `std::bad_alloc` unwound out of a packet handler after the packet had left the mailbox. By reading, it could also leave
a half-started send or receive.

**Fix.** Such a failure in a poll, a start, a probe, a cancellation or staging is permanent: every later communication call and
`MPI_Finalize` fail, and the rank's exit counts as a failure. Only the allocation of the request itself, which changes nothing,
stays recoverable. Keeping the packet would not suffice, since the blocking call that fails leaves its receive posted.

**Tests.** `test_failed_allocation_for_an_arrival_fails_the_rank`.

**Cases.** `messages/out_of_memory_in_poll_drops_message`.

**Cost.** A program cannot continue after freeing memory. It was not timed.
