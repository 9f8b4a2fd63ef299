# A message for a busy rank turned a deadlock into a warning

Found by a model tester. Case: `staged_send_to_busy_rank_downgrades_deadlock_to_warning`.

**Cause.** Every destination of a staged message counted as able to release a send that waits for space, whatever it could free.

**Fix.** They do not count if the send and the bytes staged for its own destination exceed the limit together. With several blocked
destinations the old rule still applies, so that case gets the warning (`tests/known_issues/test_deadlock_verdicts.py`).

**Test.** `test_a_message_for_a_busy_rank_hides_no_full_send_buffer`. **Cost.** The record of an announced send holds its destination.
