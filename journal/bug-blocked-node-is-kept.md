# The job dropped healthy nodes and kept the one with blocked links

Found by a model tester. Case: `blocked_node_0_is_kept_and_healthy_nodes_dropped`.

**How it showed.** Node 0 of three lost large packets. The job dropped nodes 2, 2 and 1, and reached `--max-restarts`.

**Cause.** Ranks stop at their first blocked link, so a verdict has one link. The history only said whether a host had been in a verdict;
once both ends had, the higher index always went.

**Fix.** The history counts each host's verdicts, and the end with more goes.

**Test.** `TheHostThatAllBlockedLinksShareLeavesTheJob`, which failed without the fix.

**Cost.** One more integer per cut host in a restart plan. Verdicts that all name the same link still cannot tell its ends apart.
