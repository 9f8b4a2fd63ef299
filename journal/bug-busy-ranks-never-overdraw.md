# Sends without credit never completed in a rank that computes

**Found by.** A model tester of messages.

**Symptom.** An exchange of 32,768 integers hung in silence if the ranks computed between tests or in another thread, or looped
over tests and collectives.

**Cause.** Only the deadlock detector permitted an overdraft, and it ignores such ranks.

**Fix.** A send that has lacked credit for 15 s in a test, a wait for any, or at `MPI_THREAD_MULTIPLE` overdraws by itself. That
alone would stall safe programs, so a stalled receiver sends the keys of its receives and probes, once a second, to each saturated
peer from which it has consumed nothing (`EnvelopeRequests`). The peer releases its envelopes only if one matches, so a mere
listener releases nothing. Deadlock detection does not count these packets.

**Tests.** `test_sends_without_credit_complete_in_a_loop_of_collectives`, `StalledSendTest.Stalled*RequestsItsHeldEnvelope`,
`RequestForAnotherTagReleasesNothing`.

**Cases.** `messages/computing_thread_hangs_symmetric_exchange`, `messages/known_k69_collective_loop_keeps_sends_waiting`.

**Cost.** A new packet kind. Such a sender to a receiver that is slow for 15 s now fills its send buffer instead of waiting. It
was not timed.
