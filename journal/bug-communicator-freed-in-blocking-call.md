# A communicator freed during a blocking receive gave a wrong source

**Found by.** A model tester of messages.

**Symptom.** `MPI_SOURCE` was a rank of a later communicator.

**Cause.** Blocking receives and probes held no reference while they waited without the library lock.

**Fix.** `run_blocking` holds one, and directs errors to that communicator's handler.

**Tests.** `FreedCommunicatorTest.BlockedExchangeKeepsItsCommunicator`.

**Cases.** `messages/comm_free_during_blocking_receive_gives_wrong_source`.

**Cost.** An increment and a decrement per wait. It was not timed.
