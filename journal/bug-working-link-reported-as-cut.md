# The report of blocked links failed jobs that progressed

Found by a model tester in the fix of [blocked links](bug-blocked-links-hang.md), before a release. Cases: `lossy_or_slow_link_reported_as_cut`,
`unneeded_blocked_connection_fails_progressing_job`.

At 50% packet loss a job failed with "unreachable from each other". A stalled connection is replaced, and the new one resends from the last acknowledged
frame, but only bytes past the highest offset so far counted as progress. Now every byte that the current connection delivers counts, and a connection is
sampled once more before it is replaced. The job then survived 150 s of that loss in 6 of 6 runs. As at 24d291d, a step can take over 80 s until the loss ends.

A host that could make no new connection was failed although the job needed none. The blocked links were the deadlock detector's, and direct links that were
still being set up while their packets went through the agents. Exempting only the former did not pass the case. Neither kind is reported now, nor the disk check's.

Tests: `CountsTheDeliveryOfResentBytesAsProgress` and `ReportsOnlyThePlanesThatTheProgramNeeds` in `blockage_meter_test.cpp`; the unneeded connections in `tests/fault/test_blocked_links.py`.

## Deadlocks and stalled disks on such a network

Both went unreported, as at 24d291d, since their links were opened on first use. A model tester also showed that a symmetric exchange hangs when it needs the detector's permission to exceed its
credit (`blocked_detector_link_hangs_symmetric_exchange`).

Each node now opens the link to its parent in the detector's tree, and one link of the disk check, when an attempt starts. Heartbeats follow the former only once the detector has used it,
so an unused link between two nodes still fails no job. Cost: two more connections per node. A firewall that also resets these two, but none that the program uses, has the old effect.

`test_a_deadlock_is_reported_while_new_connections_are_blocked` and `test_a_stalled_disk_is_reported_while_new_connections_are_blocked` fail without the fix.
