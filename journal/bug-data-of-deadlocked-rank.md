# Messages of a deadlocked rank: a false error and a hang

Found by model testers. Cases: `slow_matched_receive_gets_deadlock_error`, `short_pause_during_partial_deadlock_hangs_third_rank`.

**Symptom.** A third rank got the deadlock error in the middle of a slow transfer. After a pause, it waited for ever instead, and no
later deadlock of the job was reported.

**Cause.** A matched receive from a deadlocked rank counted as blocked, although the agent still sends staged data. Packets that such
a rank had counted were assumed to arrive, but those in its direct links are lost, and each round ended at that receiver.

**Fix.** `StoppedRanks::may_reach`: a rank that lacks packets of a deadlocked rank, or has a matched receive from one that has used its
send buffer, counts as running until nothing has arrived for 15 s. The other ranks are judged without it. The same blindness to data
packets could give a verdict among candidates while a slow transfer was about to free a send buffer; a receive in progress from a
candidate now counts as a backlog. That one was found by reading and not reproduced.

**Not done.** Flushing the links of a deadlocked rank would deliver the lost messages, but its exit would wait for a paused peer.

**Tests.** `ScriptedReports.LostPacketsOfAStoppedRankOnlyDelayTheirReceiversError`, `ScriptedReports.AReceiveOfAStoppedRanksMessageIsBlockedOnlyWithoutData`.

**Cost.** Such a rank gets its error after 15 s instead of 2 s. The 15 s do not grow with `--failure-timeout`. One increment per
fragment after a message's first.
