# Agents that had given up ended a healthy job

Found by model testers at 24d291d.

Cases: `cut_off_minority_gives_up_and_ends_the_majoritys_job`, `node_with_inbound_firewall_ends_majority_job`, `minority_that_reaches_one_member_ends_job`,
`launcher_cut_after_replaced_node_gave_up_kills_job`, `launcher_interrupts_survivors_outnumbered_by_lost_nodes`.

## Cause

A coordinator without a quorum sent an ordinary `JobEnd` at `--restart-timeout`, which every member accepted and forwarded. The launcher likewise took the outcome of
any agent, also of a replaced one, as a sign that the job was ending.

## Fix

`JobEnd` has a scope. A give-up without a quorum goes only to the members that answer that coordinator. Nobody forwards it, and a member that another coordinator with a
quorum has recently polled ignores it. The launcher counts only the outcomes of the last attempt. After the outcome of a spare or a replaced node alone, it abandons a
silent agent only after `--restart-timeout`.

## Tests

`JobEndScenario.AMinorityThatReachesTheMajorityEndsOnlyItself` in the membership simulation (a scenario with a healing cut passed without the fix, since simulated messages are not retransmitted); `RemoteAgents.TheOutcomeOfAReplacedNode*` and `RemoteAgents.Survivors*` in `agent_group_test.cpp`.

## Cost

A member of the minority that misses the give-up waits for its own timeout.
