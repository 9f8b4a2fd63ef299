# Open sends to another node took the buffer of a blocking exchange

**Found by.** A model tester of messages.

**Symptom.** With 64 MiB of `MPI_Isend` open, an exchange of 128 KiB ended in a deadlock error on two nodes, but not on one.

**Cause.** Sends to another node, and buffered sends, are staged at once and counted against the same 64 MiB as those that the
program waits for.

**Fix.** The send buffer has two accounts of 64 MiB, for awaited and for unawaited sends.

**Tests.** `StalledSendTest.UnawaitedSendsLeaveTheSendBufferToAwaitedOnes`,
`test_open_sends_to_another_node_leave_buffer_space_for_an_exchange`.

**Cases.** `messages/open_isends_between_nodes_deadlock_small_exchange`.

**Cost.** A rank's send buffer can reach 128 MiB. It was not timed.
