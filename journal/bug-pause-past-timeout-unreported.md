# A pause just past 10 s went unreported (K40)

Known, and reproduced by a model tester at 24d291d. Case: `known_k40_pause_past_10_s_unreported`.

Heartbeats are sampled, so the observers missed up to one interval at each end of a pause.

A rank whose heartbeat returns after a measured silence of more than the timeout minus two observation intervals (9.2 s) is now reported. A lower threshold for all
silences would also have named ranks that pause for 8 s next to one that has failed. A node sees its own pause on the host's clock. If that lasted for the timeout, a peer's
heartbeat shows that the peer ran meanwhile, and no verdict arrives within 8 ticks, it names itself. A suspension of all nodes has no such peer.

Cost: pauses from 8.9 s (ranks) or 9.5 s (nodes) may be failures. The case missed 1 of 8 pauses once, while the case with a real-time rank occupied one of its three
CPUs; the agent does not count time in which it did not run.

Tests: `RankFailure.APauseThatEndsJustAfterTheTimeoutIsReported`, `Diagnosis.APauseOfANodeThatEndsJustAfterTheTimeoutIsReported`.
