# Received buffered sends to the own rank kept their space

**Found by.** A model tester of messages.

**Symptom.** `MPI_Bsend` into an empty attached buffer failed.

**Cause.** `reserve_space` polled once, which reads at most 64 of the packets that complete those sends.

**Fix.** It polls until there is space or nothing progresses.

**Tests.** `BufferReuseTest.ReceivedSendsToSelfFreeTheAttachedBuffer`.

**Cases.** `messages/received_bsends_to_self_still_fill_buffer`.

**Cost.** None.
