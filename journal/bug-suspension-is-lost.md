# Ranks ran while `mpiexec` was suspended

Found by model testers at 24d291d. Cases: `restart_under_suspension_runs_ranks`, `join_mode_suspend_of_all_hosts_is_failure`.

The suspension was state of one attempt, so the next one started its ranks. The agent now keeps it; no rank starts until SIGCONT, and one whose start was in progress is stopped.

In join mode SIGTSTP stopped the ranks but not their agent, which then named them. The launcher now stops its agent too. One suspended host is a paused node, and all of them
are a suspended job. The hosts must be stopped, and continued, within 8 s of each other.

Tests: `RankFailure.NoRankStartsWhileTheJobIsSuspended`, and the two suspension tests in `tests/fault/test_rank_supervision.py`.

**The stated limit was wrong.** A model tester stopped host 0 first and continued it last, each time by 6 s
(`suspend_and_continue_skews_add_up`). The others then ran for 12 s without it, which is a pause past the failure timeout. The manual
limited only the skew of the stop; it now limits the sum. The product is unchanged, and 24d291d failed at every such suspension.
