# Status 0 from an attempt that had been restarted

Found by model testers at 24d291d. Node 0 was paused or cut off as the last rank exited. The others restarted the job and rolled its result files back; node 0
then reported 0, and `mpiexec` interrupted the new attempt. In the opposite order, the loss of a finished node ran a finished job again.

Cases: `paused_node_at_job_end_reports_success_of_replaced_attempt`, `cut_of_finished_coordinator_truncates_results_with_status_0`,
`loss_of_finished_node_reruns_finished_job`.

## Cause

A restart needed a quorum, but success needed only one coordinator with all results, and any verdict outweighed those.

## Fix

Success is a flag in the stop state. A member takes it only if it has accepted no plan, and then casts no vote. The job ends with 0 once a quorum has returned the flag, or all
nodes and all spares that answer have. A job with `--max-restarts 0` skips the round.

After a verdict, the results count only if every rank had finalized before its node was stopped. "All results are 0" would be wrong there: a program can handle the error and
return 0. A coordinator mentions its own complete result in its polls, so that its loss is covered too. With an archive the job restarts as before, since the last copy needs every node.

Rejected: a valid lease as proof, since a plan may already be chosen; and a durable ballot, which a stalled disk or lost spares would block. If the flag and a plan each reach only
a minority, the job gives up with status 1.

## Tests

`job_end_test.cpp` has pauses and cuts at the end, as scenarios and with seeds. The simulated cluster now checks in every test that status 0 comes from the job's last attempt, and
that no attempt follows it.

That check failed for a few seeds (661 and 7550 of `SeededJobs`): a majority of spares was cut off at the end, later got a proof of the nodes' exits, and ran the job again. On TCP that proof is an orderly close, which
follows whatever was sent on the connection. So an agent now sends the outcome to its silent neighbors too, and the simulation gives a spare no proof of exit for an agent that ended with 0. This rests on reading; no test on
real sockets covers it.

## Cost

One more round of polls and one flood at the end of a job that can restart. A coordinator that is cut off in that round reports 1.
