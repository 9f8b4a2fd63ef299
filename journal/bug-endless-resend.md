# A link that resent one frame for ever was not reported

Found by a model tester, as the opposite mistake of [an earlier fix](bug-working-link-reported-as-cut.md); 24d291d hangs too.
Case: `endless_resend_of_one_frame_hangs_save`.

**How it showed.** A host corrupted 10% of its large packets behind a valid TCP checksum. No frame of 256 KiB arrived whole, and a save
hung in silence beside an idle spare.

**Cause.** Every resent byte counted as progress.

**Fix.** A link is also blocked once the peer has answered on over 50 connections without acknowledging a message. A peer that is slow to
read answers on none, and heavy packet loss replaces a connection at most once per second.

**Test.** `ALinkThatCorruptsEveryResendOfAFrameIsBlocked`, which failed without the fix.

**Cost.** A link that is so bad that one frame needs over 50 connections, and the failure timeout on top, is now a failure instead of a delay.
Where a middlebox silently drops each connection after some bytes, the 50 connections take a minute or more, so that report is late.
