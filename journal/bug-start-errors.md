# A rank or an agent that could not start ended the job badly

Found by model testers at 24d291d. Cases: `start_error_at_restart_prints_no_resume_command`, `agent_exit_at_start_stalls_job_until_join_timeout`.

A start error was an abort in every attempt, without a resume command. At a restart, a host that has never started a rank now leaves the job, as after a disk
failure, and the others continue. On a host that has run the program the cause is probably common to all, so the job ends with 127 and the resume command.

The launcher only recorded the exit of an agent that had not joined, and the others waited for `--join-timeout`. An agent now sends its first heartbeat when it has read
its disk, and the launcher ends the job if a node's agent fails before that. One that is killed between that heartbeat and its join request still costs the timeout.

Tests: the last three in `tests/fault/test_rank_supervision.py`.
