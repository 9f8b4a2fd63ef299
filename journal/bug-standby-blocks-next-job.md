# A standby of a lost job blocked the job that resumed it

Found by a model tester at 24d291d (`standby_of_old_job_blocks_resumed_job`). A replaced host stood by while the others lost power and were rerun. It kept its job id, so as slot 0 it created no
job and then rejected everyone; with another slot it became a member that ignored its view.

A new job no longer admits a standby of another one. A standby that has had no contact for the failure timeout, and finds all other nodes starting a job, replaces its membership and storage state and
joins as a new process. Dropping only the job id would keep the old lock and checkpoint memory. If its own start option would not resume, it exits with the resume command instead.

The old job may only be cut off, and a standby that joins too readily would help to start a second copy. So the other nodes must all be new processes, and at least two. With fewer nodes the standby
still waits for `--join-timeout`.

Test: `JobBoundary.AStandbyOfALostJobJoinsTheNextOneOrMakesRoom`.
