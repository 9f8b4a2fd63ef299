# Idle senders kept the whole credit budget

**Found by.** A model tester of messages.

**Symptom.** After two messages of 1 MiB, or one report from each of many ranks, a receive that overtook a few hundred short
messages ended the job with a deadlock error.

**Cause.** Allowances were recalled only on an arrival, a recall needed two sweeps, and yielded credit was not passed on to a
sender that already waited.

**Fix.** A stalled receiver sweeps and grants to its saturated peers every 100 ms, and before each answer to the deadlock
detector. A peer is recalled once per message, so the sweeps fall silent in a true deadlock. A peer that computes does not answer
a recall, so these grants may also use a reserve of 1 MiB, which holds about 5,400 short messages.

**Tests.** `CreditRebalancing.*`, `test_earlier_reports_leave_credit_for_a_later_sender`.

**Cases.** `messages/earlier_large_messages_shrink_overtake_limit`.

**Cost.** The credit of a receiver can reach 9 MiB instead of 8. It was not timed.
