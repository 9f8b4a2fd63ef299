# An exchange beyond the credit hung while new connections were blocked

**Found by.** A model tester of membership (`blocked_detector_link_hangs_symmetric_exchange`). 24d291d hangs too.

**Symptom.** Two ranks that each sent 30,000 short messages before receiving hung in silence while a firewall dropped SYNs.

**Cause.** A blocking send overdraws only when the deadlock detector permits it. The detector's link is opened on first use, and its
blockage is no failure.

**Fix.** An agent whose rank has waited for 20 s without any survey gives the permission itself, as for a suspected deadlock.

**Rejected on paper.** A timeout in the send would also apply to every sender to a slow receiver. Reporting the link as cut would end a
job that can complete.

**Test.** `test_an_exchange_beyond_the_credit_needs_no_new_connection`. The tester's script for the same scenario failed without the fix and passes with it.

**Cost.** Such an exchange takes over 20 s instead of 2.
