# A network that passed only heartbeats hung the job

Found by a model tester at 24d291d. Cases: `lost_large_packets_hang_job`, `blocked_new_connections_hang_restart`.

Membership judged a link by its heartbeats, which are small and use old connections. The data, storage and direct links retried for ever and told nobody.

From its first connection attempt until it is acknowledged, a link now samples its socket twice a second (`BlockageMeter`). It is blocked while no connection can be made,
or while segments are in flight and the peer's kernel acknowledges no new byte on the current connection. Missing acknowledgements of messages would not do as evidence: a slow link, a
paused rank and a storage thread that waits for its disk all look like that. The blocked time, less 8 s, counts as silence of the link, so the usual verdict names
its ends. A spare replaces the node with most such links, or, on a tie, the one that was in an earlier verdict.

Cost: a link that delivers no byte for the failure timeout plus 8 s counts as cut, whatever the reason ([two false reports](bug-working-link-reported-as-cut.md)). The report comes about 8 s later than for a cut.

Tests: `tests/fault/test_blocked_links.py`, `blockage_meter_test.cpp`, and the two blockage tests in `failure_handling_test.cpp`.
