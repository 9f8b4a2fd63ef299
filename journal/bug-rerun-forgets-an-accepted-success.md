# A rerun forgets that its predecessor accepted the job's success (open)

**Found by** 100,000 seeds of `SeededFaults.InvariantsHoldUnderAnyFaults`, at seed 79686. It has not been reproduced with real processes.

**How it shows.** Two nodes and two spares. The spares are cut off when the ranks finish. Both nodes accept the success, node 1 is killed and
rerun, and node 0 exits with status 0. The cut heals, and the spares and the rerun, three of four votes, restart the job.

**Cause.** `Acceptor::accept_success` closes the vote only in memory, so a rerun on the same disk can still accept a plan.

**Not fixed.** No change was attempted. The acceptance would have to be durable before it is reported, which puts a sync of every node's
disk into the end of every job that can restart, and a rerun with a closed vote would need a way to learn or complete the outcome. That is a
change to the protocol of every job's end, for a fault that needs a cut, a kill within seconds, and a majority of spares and reruns.

**Test.** `test_a_rerun_and_spares_that_missed_the_end_do_not_repeat_the_job`, expected to fail.
