# One paused sender blocked the rendezvous messages of all other nodes

**Found by.** A model tester of c40c237, which caused it, as a lead.

**Symptom.** With 3,000 receives posted for a rank that was paused for 8 s, a message from a third node took 8.2 s instead of 0.5 s.

**Cause.** All deferred receives waited in one queue, so each growth of the overflow went to the paused sender.

**Fix.** A sender with 256 KiB outstanding gets no more of the overflow. Its receives wait in a queue of its own until its data arrives.

**Rejected.** Serving the senders in turn: the paused one would still take the space that each arriving fragment frees.

**Tests.** `test_paused_sender_with_many_posted_receives_does_not_block_another`.

**Cases.** None.

**Cost.** A map lookup per fragment of a rendezvous between nodes. One sender has about 4 MiB in flight instead of 6, and the staged
messages of a paused rank may wait behind its other sends.
