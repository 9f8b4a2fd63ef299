# A real-time rank starved its own heartbeat

Found by a model tester at 24d291d. Case: `realtime_priority_starves_heartbeat`.

The library's threads inherited `SCHED_FIFO`, the priority and the binding, so they never ran while the rank computed, and a healthy rank was named.

Their creator now raises them by one priority level, or, if that is not permitted, gives them the default policy. Counting a rank's CPU time as a
heartbeat would have left the lease timers and the link thread starved.

Test: `test_a_real_time_rank_cannot_starve_its_heartbeat` checks the priorities, because a computing real-time rank would starve other tests.
