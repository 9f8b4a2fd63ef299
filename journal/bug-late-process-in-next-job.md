# A late process of a finished job ran in the next one

Found by a model tester. Cases: `late_process_of_previous_job_runs_in_next_job`, `spare_that_missed_job_end_fails_next_job`.

**Symptom.** A rerun that came just after its job's end became a node of the next job, which exited with 0 and mixed results of
two argument lists. A spare that was cut off at the end failed the next job, or ran the finished one again.

**Cause.** A job that is forming took any mix of commands. The command digest was constant without `--checkpoint-dir`. A spare took
a process of the next job at a node's address for the proof of a crash.

**Fix.** The record of a job's end keeps the host's command, and a join request carries it. Once a host has changed its command, a
process that still has the old one and has not seen that end is refused. The digest covers the arguments in every join-mode job. A
spare that hears no node exits if a process with a foreign command answers for one.

**Rejected.** Equal commands on all first hosts would settle every form, but the released versions run jobs whose hosts differ.

**Tests.** `JobBoundary.ALateRerunOfThePreviousJobIsRefused`, `HostsThatSawTheEndMayDifferInTheirNextCommands`, `MissedJobEnd.*`,
`test_a_job_without_checkpoints_refuses_a_spare_with_other_arguments`.

**Open.** Both bugs remain where nothing tells the jobs apart: a late process if the next job has another directory or none, and the
spare if that job also has the same command (`tests/known_issues/test_membership.py`).

**Open.** A later model tester found that this also refuses a new host that keeps the old command while another host changes its own (`new_host_refused_as_late_process`). The two cannot be told apart, and
admitting both brings back the wrong result. Expected to fail: `test_a_new_host_may_keep_the_command_that_another_changes`.
