# Deferred messages and pulls

This replaces the held envelopes and overdrafts of `held-envelopes.md`, and the last paragraph of `flow-control.md`.

**Problem.** A message without credit was a rendezvous, and the receiver cleared it only at its match. A loop of blocking receives
therefore paid one round trip per message: 131 s for an incast that Open MPI finishes in 0.47 s, at 1.2 ms per round trip. Envelopes
beyond the credit needed the deadlock detector's permission, which took 2 to 20 s, and two kinds of program broke the 16 MiB bound.

**Options.**
- *Keep every envelope travelling, and prefetch the data of unexpected rendezvous messages.* Rejected on paper. The envelopes still need a
  bound, so a queue at the sender stays, and both would need the same prediction of which sender is read next.
- *Defer everything without eager credit.* Rejected on paper: a posted receive for a large face would take 2.5 round trips instead of 1.5.
- *Offers that the receiver may refuse*, as `held-envelopes.md` sketched. A refusal invalidates the offers behind it, so they cannot be batched.
- *Subscriptions:* the sender remembers the keys that matched nothing. They go stale when a receive is cancelled or matched by another source.
- **Chosen.** What lacks credit waits at the sender, except a long message with credit for its envelope. The receiver lends a window, and the
  sender keeps no state about the receiver's keys. A message that overtakes others stays out of the unexpected queue until it is promoted.

**Why an overtaking message is not simply matched.** With receives for tag 3, any tag and tag 5 posted in that order, and messages with
tags 3 and 5 deferred, the second message belongs to the wildcard. So it may be taken only while the oldest receive that accepts it names
its tag. That state is transient: the wildcard's own key brings the earlier messages, and then the promotion.

**Loans are fungible.** A pulled message carries no mark. Any consumption of that source repays the loan first, and the rest returns as
credit. The answer returns the unused budget in the same way. A key's envelope is part of the loan, so the unused part is never negative.

**What failed.**
- The first version deferred short messages on one node as soon as eager credit ran out. The existing reference-matcher test failed: messages
  of two senders arrived in another order than they were sent, in programs of 400 operations. That is legal, but programs that probe once
  after a barrier would notice. On one node, envelopes now travel until an eighth of the allowance is left.
- A false deadlock in one of about five runs of `two_rings`: a notice overtook an answer that waited in the outbox, the answer reported an
  empty queue, and the sender believed that the receiver still knew of it. The answer now also rearms the notice.
- A window of 3 MiB beside 6 MiB of grants took 18.2 MiB in the incast test with 39 direct senders, which adds the peaks of the rank and the agent
  and so counts the mailbox twice. Cutting the grants to 5 MiB and the window to 2 MiB left 15.9 MiB, and would have cost large halos their credit.
  Now allowances stop growing while more than 26 senders defer, and the window is 1 MiB plus half of what the grants leave: 13.3 MiB at most in
  that test, and 15.2 MiB with 19 senders.
- Receiving one of two tags of 31 senders first took 1.8 s, because the other tag filled the window and left the pulls by key no budget. With 512 KiB
  reserved for them it takes 0.6 s (Open MPI: 0.4 s, and 174 MiB instead of 6).

**How it was checked.** The reference-matcher test also runs with the credit exhausted. The random message and collective programs rarely run out
of credit, so they also ran against a build with budgets of 1, 2 and 6 KiB for the initial allowances, the grants and the window: 144 jobs on six layouts, without a failure.

**Results.** Milliseconds at about 1.2 ms per round trip, on five cores of a loaded machine; the range of three alternating runs. The figures in
parentheses are from the earlier survey, on an idle machine.

| Traffic | b15c303 | Now | Open MPI |
|---|---|---|---|
| 63 senders of 2,000 x 256 B, received rank by rank | (131,000) | 463 to 571 | 510 to 638 |
| 3 senders of 5,000 x 1 KiB, received in turn | (14,100) | 73 to 109 | 49 to 114 |
| 255 senders of 32 KiB, received rank by rank | 269 to 290 | 58 to 64 | 68 to 194 |
| 100 faces of 51,200 B per rank, blocking receives | 78 to 114 | 49 to 55 | 50 to 87 |


**Cost.** A step of six sends and receives to the own rank takes 8,323 instructions instead of 8,250, with the engine's split. A deferred message needs its
sender, where a staged one was served by the agent; see `background-progress.md`. A first message to another node that exceeds the initial allowance
takes a notice, a pull and the data, as many hops as a rendezvous.

**What remains.**
- Blocking receives in an order that read-ahead does not predict (descending or random ranks, or reversed tags beyond the credit) still take a round trip each.
- While the sender computes, each pull by key also waits 0.1 to 0.2 ms for its progress thread: 100,000 tags in reverse order took 8.5 s instead of 0.5.
- A ping-pong behind a full window takes an extra round trip per message: 2.3 ms against Open MPI's 1.5. A small allowance for messages that overtake would save it.
- An incast of 255 x 2,000 x 1 KiB on one node with five loaded cores is slower than at b15c303: 1.8 to 2.1 s against 1.6 to 1.7 from any source, and 0.9 to 1.0
  against 0.6 to 0.8 rank by rank. Read-ahead shares of at least 32 KiB changed nothing. My untested guess is the page faults of the send buffers, which
  now take all 510 MB where the senders used to block. A local sender could wait for as long as its receiver keeps reading any sender.
- A round trip each also remains for blocking receives of messages above 256 KiB, and of `MPI_Issend`, as under the peers.
- The initial allowance for another node is still a share of 1 MiB, at least 256 B. Only the first message of a pair notices that.
- Nothing here has run on more than 512 ranks or on a real network. The gather window of 1,024 and the divided alltoall are unmeasured at their intended size.
- A direct link still copies each fragment for retransmission, except in large eager sends, so 1 MiB faces over loopback take 1.5 to 1.8 times Open MPI's time.

## A second pass

`dense-nodes.md` has the incast's window. These are medians of three alternating runs on an idle 32-core machine, in ms:

| Case | b15c303 | Now | Open MPI |
|---|---|---|---|
| one node, 255 x 2,000 x 1 KiB: any source; rank by rank | 716; 504 | 584; 302 | |
| ring of 1 MiB + 8 B; 8 MiB over loopback | 2.63; 18.2 | 1.37; 12.6 | 1.12; 11.6 |
| 100 faces of 51,200 B, blocking receives | 8.1 | 7.1 | 5.0 |
| 5,000 x 1 KiB at 1.2 ms per round trip: sends; broadcasts | | 52; 40 | 51; 50 |
| `alltoall:136`, 512 ranks on two nodes | 102 | 35 | |
| the halo on 32 ranks, µs: small; Juno's | 13.7; 1,143 | 12.6; 995 | |

- **My guess about the slower incast was wrong.** Page faults were a tenth of the profile. `std::ranges::copy` between two spans of bytes, which GCC 12 compiles to a loop over
  single bytes, was 18%. The same call copied the unacknowledged part of a send in place.
- **A rendezvous now leaves in place** over a direct link. By itself that gained 10 to 25% at 1 and 8 MiB on loaded cores.
- **A root that ran ahead kept its first allowance**, because allowances grew with unconsumed messages, and its receivers kept up. On loaded cores 5,000 broadcasts took 3 to 5 times
  Open MPI's time. A short library message that arrives as a rendezvous now counts like a deferral.
- **Unexpected faces** cost page faults, since the heap was trimmed in every step. With trimming disabled the step was 10 to 27% faster.
  A pool of up to 4 MiB gave 7.0, 6.7 and 8.4 ms instead of 12.3, 9.2 and 9.4 on a busy host (Open MPI: 6.1 to 6.4). It was taken out again: the packets that the links' thread
  stores while a rank computes would come on top of its idle buffers, and the memory bound has no room for that. Both would have to share the pool.
- Two checksums take 16% of the processor with faces of 512 KiB, and the copy out of the read window 10%. Both remain.
- Receiving 4 MiB while the sender computes takes 2.4 ms, against 1.3 with Open MPI's `process_vm_readv`, which `copies.md` rejects for all other cases.
