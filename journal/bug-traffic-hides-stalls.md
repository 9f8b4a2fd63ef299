# Unrelated traffic kept sends unstaged and deadlocks unreported

**Found by.** Model testers of messages and of deadlocks.

**Symptom.** A symmetric exchange of 128 KB hung in silence while other ranks or threads sent short messages, and true deadlocks
got no report.

**Cause.** Staging and the answers to the agent ran only after a series of polls without progress, and every arrival, on any
thread, restarted the series.

**Fix.** Each wait counts its own polls and reports its stall every 512 (8 on an oversubscribed host). After that many it answers
the agent in the next poll without progress. A failed test always reports its stall, and polls up to 64 more times for an empty
mailbox if a query is waiting. An answer straight after progress was rejected on paper: tasks lag one poll, so it could cause a
false verdict.

**Tests.** `StalledSendTest.TestStagesASendWhileOtherMessagesArrive`, `WaitStagesASendWhileOtherRequestsProgress`, and
`test_arrivals_do_not_hide_*` in `test_message_progress.py`.

**Cases.** `messages/incoming_messages_stall_symmetric_exchange_at_128_kb`,
`messages/other_thread_traffic_hangs_symmetric_exchange`, `messages/heartbeats_stall_symmetric_exchange_in_test_loop`,
`deadlock/incoming_messages_hide_deadlock_on_crowded_host`, `deadlock/heartbeats_suppress_warning_for_test_loop`.

**Cost.** A counter per poll. A rendezvous in a busy rank is now staged, which is one more copy, where it used to wait. It was not
timed.
