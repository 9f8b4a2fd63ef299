# A process of the next job joined the previous one, or took its status

Found by model testers at 24d291d, with join-mode jobs that share a key, rendezvous address and layout. A job computed with another job's arguments or state and exited
with 0, or exited with 0 without having run.

Cases: `rerun_with_other_command_joins_running_job`, `next_job_stands_by_and_exits_0_without_running`, `short_cut_at_job_end_next_job_exits_0_without_running`,
`spare_that_missed_job_end_revives_old_job`.

## Cause

Any process with the same parameters counted as a rerun, got the job's outcome, and could continue a vote of a job that had ended.

## Fix

- A running job admits only the commands of its first view. The command is not in the parameter digest, since hosts may start with different ones. A refused process keeps
  joining for the failure timeout, so that a spare which is cut off for a few seconds at the end does not make the next job fail.
- Status 0 goes only to a requester that a node heard while it still had ranks, or that the deciding coordinator knows. Any other goes on joining.
- An end with a quorum replaces the vote with a note of that end. The next process ignores that job and tells its remaining members the outcome. Deleting the vote would not do:
  the only spare of one node is a half quorum.

A rerun with the same command while the job runs is, by design, a replacement.

## Tests

`job_boundary_test.cpp` in the membership simulation, and `tests/fault/test_job_boundaries.py`.

## Cost

One more synchronous write of the vote file as an agent exits. A replacement needs the program path and arguments of one of the job's first hosts.
