# Wide and long waits hid a deadlock

Found by model testers. Cases: `waitall_on_all_peers_hides_deadlock_at_4096_ranks`, `deadlock_with_many_receives_reported_late`.

**Cause.** A report listed 1,024 edges, 4 million per survey at 4,096 ranks. Some ranks then missed the 1.5 s for an answer, and one
missing answer discarded the round. With millions of requests the tester guessed the same cause, and so did I: with the longer
timeout below, the case still took 62 s. A profile showed that the verdict had long been printed, and that `MPI_Waitall` threw and
caught several exceptions for each request.

**Fix.**
- A report lists 16 edges, and the rest as ranges of ranks.
- Groups share aligned blocks of 2^k ranks in the graph. "All but myself" was a distinct group per rank, which was quadratic.
- A candidate that is silent or has changed counts as running, and those that are blocked without it are surveyed again. The packet
  counts are sums over the candidates, so the answers at hand cannot confirm a subset.
- A rank that answered slowly from one blocking call gets three times that delay for its next answer, up to 6 s.
- A candidate gets 6 s at once. Without that, 4,096 ranks on 3 cores had no report in 67 s: each survey lost a few of about 1,800
  candidates, and was repeated.
- A wait without open sends does not visit its requests each time that it wakes. That had taken 17% of those cores.
- More than 1,500 cycles are announced in several messages of one round, instead of one message per round.
- After a failure or a deadlock, the further requests of a call copy the error of the first.

**Tests.** `tests/simulation/deadlock/scripted_reports_test.cpp`, `test_the_error_of_many_requests_costs_few_exceptions`.

**Measured** on 3 cores of a loaded machine: 30 s and 24 s for 4,096 ranks with all peers, and 12 s for one whole run with 6 million
receives. The 10 s of the manual are missed with so many ranks per core.

**Cost.** A candidate that returns to computing delays a round by 6 s. A cycle through a later edge than the 16th shows the peer, but not the tag and size of the operation.

**On 3 cores of another machine** the verdict for 4,096 ranks took 94 s (one run). A profile showed the ranks building reports: each
made an edge and two tree nodes for each of its 4,095 receives before it merged them. Receives beyond the listed ones now only set a bit.
The verdict then took 14, 27 and 22 s, so the margin to 30 s stays small at 1,365 ranks per core. These runs needed
`--failure-timeout 100`: with the default, the 512 agents timed out during the start, also before this change. Without the change
`test_the_report_of_a_wide_wait_allocates_no_edge_for_each_receive` counts 16,136 allocations for 2,000 receives, and fails; `test_a_cycle_through_a_receive_beyond_the_listed_ones_gets_an_error` checks the merged edge.
