# Pending sends advanced only while their sender was in MPI

**Found by.** A model tester of messages, from the project's records.

**Symptom.** A posted receive of 2 MiB, or of a completed short send, did not complete while its sender waited outside MPI.

**Cause.** Streaming, paced fragments, backlogs and held envelopes advance only in the sender's polls.

**Fix.** `BackgroundProgress`: a call that returns with pending output enables a thread, which polls packets, but no tasks, once
the program has neither waited nor sent for 200 ms. A blocking call that leaves nothing pending disables it. Rejected on paper:
`process_vm_readv` (containers deny it, and it writes no envelope), and staging every send (a copy more, and it ends at 64 MiB).

**Tests.** `test_messages_arrive_while_their_sender_stays_outside_mpi`.

**Cases.** `messages/known_k27_completed_send_waits_for_sender`, `messages/known_k68_posted_receive_waits_for_sender`.

**Cost.** A thread-local counter per call, and two atomic operations per call while sends are pending. A rank that has had pending
sends has one more thread, which wakes five times a second while they recur. It was not timed.
