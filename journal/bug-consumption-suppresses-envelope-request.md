# Other messages kept a receiver from asking for a held envelope

**Found by.** A model tester of c5afa96, whose overdraft after 15 s caused it.

**Symptom.** A safe program on two nodes looped for ever over `MPI_Test` and `MPI_Allreduce`.

**Cause.** A receiver asked only a peer none of whose messages it had consumed for a second. The reduction's messages counted, but
never repay an overdraft. A receiver that takes one old message per second would have waited for hours too.

**Fix.** After 5 rounds in which a peer stays saturated, it is asked whatever was consumed.

**Tests.** `StalledSendTest.MessagesOfCollectivesDoNotSuppressTheRequestForAHeldEnvelope`.

**Cases.** `reductions_suppress_request_for_held_envelope`.

**Cost.** Such a message may be 6 s late. A receiver that needs longer than that for the earlier messages, with a receive for a
held one stalled, now gets all held envelopes, beyond its memory bound.
