# Many small sends before a receive

**Problem.** Two ranks that each sent 30,000 messages of 8 bytes, or 10,000 of 1 KiB, before receiving got a deadlock error that
named the 64 MiB limit. The send buffer was almost empty. A staged message takes 192 B of the receiver's credit for its envelope, and one
sender's allowance is 4 MiB, so about 21,000 short messages or 8,000 of 1 KiB exhausted it. Two promises meet here: the exchange
completes up to 64 MiB, and a receiver spends at most 16 MiB on sends that have completed.

**Options** that were rejected on paper, and not built.
- *A larger envelope budget.* All 8 MiB of credit hold 43,000 envelopes, shared among the senders. That moves the limit, and
  makes it depend on the other senders.
- *Send the envelopes without credit.* A million of them take over 100 MB at the receiver, and an incast has no bound at all.
- *Always keep the envelopes at the sender, in a log that the receiver or the agent fetches.* It stalls safe programs. A send that
  completed early, in a test or on another thread, hides the later messages behind it, and the receiver cannot tell whether fetching
  more will find its match. Releasing one envelope per match, as a chain, fails as soon as two messages are received out of order.
- *Start to keep them after a timeout.* A sender to a slow receiver would then leave the library with undelivered messages, where
  today it waits. That changes programs that are correct.

**Chosen.** Nothing changes until the deadlock detector has proved that credit alone blocks a cycle. Instead of the verdict, it tells
those ranks that they may overdraw: an awaited send is staged without credit, and while the credit is negative, later envelopes of
the program wait in a queue at the sender. The receiver's memory stays as it was. The permission lasts, so only the first exchange
pays the two seconds of detection. Safe programs never get there, and their path gained one test of a flag per packet.

Where no verdict is possible, a suspected cycle gives the permission, instead of its warning. That program may be safe after all: a
thread may later send the message that the receiver needs first. So a second cycle releases all envelopes, beyond the receiver's
bound, since a safe program must not stall.

**What remains.** A held envelope leaves only while its sender is in the library. A receive cannot overtake more messages than the
credit admits; that is a deadlock error, which names the limit. The send buffer holds 1,048,576 messages, which is 64 MiB at its
granularity of 64 B.

**The limit on open sends.** It counted a rendezvous twice, as a request and as a slot, and printed only the slots, hence "0 sends"
for queued eager sends. Staged messages and the library's own sends counted too, so a barrier failed beside a full set of
`MPI_Issend`. Each of the three now has its own share of the slots. A slot shrank from 8 to 4 bytes to keep the address space: it had
also held the buffer's address for a send to the own rank, which the receiver now gets from the sender.

Reaching the limit was not enough. `MPI_Waitall` visited every request each time it stalled, and 200,000 synchronous sends did not
finish in 25 s on a crowded host. Long waits now spend at most an eighth of their time on that. A fixed 200 ns per request
was no limit under ThreadSanitizer, where a visit takes longer.

**Two breaches of the receiver's bound stay open** (`known_k43_second_suspicion_exceeds_memory_bound`,
`known_k69_waitall_overdraft_exceeds_memory_bound`). In both, the program may be correct without buffering until its last call, so any
receive must be able to reach any envelope. Within the bound, that needs matching at the sender. A fix is possible, and I worked one out
on paper, but did not build it:

- The sender offers the oldest held envelope for a stalled key, and the receiver accepts it only for a receive with a specific tag. An
  overtaken envelope could otherwise go to the wrong `MPI_ANY_TAG` receive, after a probe, a cancellation or another source's message.
- An overdraft of open sends recalls their envelopes, newest first, while receives may be matching them.
- Offers and recalls race with staging, cancellation and the clearances that travel through the agents beside a direct link.

A mistake there misorders or loses a message, whereas the breach costs about 90 B per message and changes no result.
