# The report of blocked links failed jobs that progressed

Found by a model tester in the fix of [blocked links](bug-blocked-links-hang.md), before a release. Cases: `lossy_or_slow_link_reported_as_cut`,
`unneeded_blocked_connection_fails_progressing_job`.

At 50% packet loss a job failed with "unreachable from each other". A stalled connection is replaced, and the new one resends from the last acknowledged
frame, but only bytes past the highest offset so far counted as progress. Now every byte that the current connection delivers counts, and a connection is
sampled once more before it is replaced. The job then survived 150 s of that loss in 6 of 6 runs. As at 24d291d, a step can take over 80 s until the loss ends.

A host that could make no new connection was failed although the job needed none. The blocked links were the deadlock detector's, and direct links that were
still being set up while their packets went through the agents. Exempting only the former did not pass the case. Neither kind is reported now, nor the disk check's.

Cost: on such a network a deadlock or a stalled disk may go unreported, as at 24d291d.

Tests: `CountsTheDeliveryOfResentBytesAsProgress` and `ReportsOnlyThePlanesThatTheProgramNeeds` in `blockage_meter_test.cpp`; the unneeded connections in `tests/fault/test_blocked_links.py`.
