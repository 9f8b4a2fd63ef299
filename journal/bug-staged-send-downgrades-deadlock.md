# A message for a busy rank turned a deadlock into a warning

Found by a model tester. Case: `staged_send_to_busy_rank_downgrades_deadlock_to_warning`.

**Cause.** Every destination of a staged message counted as able to release a send that waits for space, whatever it could free.

**First fix.** They did not count if the send and the bytes staged for its own destination exceeded the limit together. That left the
warning for several blocked destinations. It also ended a program that could progress, as I found when rereading it: a report has one
edge for all sends to a peer, so `MPI_Waitany` on a long and a short send was judged by the long one.

**Fix.** A report has the bytes staged for each destination, and each edge the bytes that it lacks. The graph releases the edge once
the released destinations hold that many. A wait for any counts with its shortest send. Beyond the 256 destinations with the most
bytes, the rest count as free, which bounds the report and can only turn a verdict into the warning.

**Tests.** `test_a_message_for_a_busy_rank_hides_no_full_send_buffer`. With only the first fix,
`test_a_send_buffer_that_several_blocked_ranks_fill_gets_an_error` and the program of `test_a_short_send_that_can_get_buffer_space_*` failed.

**Cost.** The record of an announced send holds its destination. The report of a rank that waits for space grows by up to 2 KiB.
