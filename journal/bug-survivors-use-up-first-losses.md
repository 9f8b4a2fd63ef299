# Nodes that outlived a majority used up their first losses

Found by seed 6723 of `job_simulation`: the job ended at `--max-restarts 3` after one crash and two repeated losses of a host.

**Cause.** Three of six nodes and the spare lost power. The other three could not tell that from a partition, so the verdict named them as the minority, and the planner
recorded every named node as lost. The real first loss of two of them then counted as a restart without progress. Seed 96215 had shown the same, and the reference model was relaxed for it,
but only for a majority of the nodes.

**Fix.** By the time of the plan the two cases differ: after a partition the majority answers again. A named node that is available counts as lost only if no node outside the verdict is
unavailable. The reference model keeps its allowance only for a majority that is paused, and may therefore answer again.

**Test.** `JobScenario.NodesThatOutliveTheMajorityDoNotUseUpTheirFirstLosses` fails without the fix.

**Cost.** If a node's first pause coincides with the repeated loss of another, the restart now counts, as that loss alone does.
