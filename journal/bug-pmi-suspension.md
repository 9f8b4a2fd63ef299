# scontrol suspend failed a job under srun

Found by an independent model tester of launchers. Case: `suspended_pmi_job_fails_as_paused`.

The helper leaves the task's process group and ancestry, so Slurm stops the ranks but not their agent, which reported a pause. Staying in the ancestry would give the
program a child that it did not start. Taking a node's stopped ranks for a suspension would hide a real pause with one rank per node. So when its first rank stops,
the agent asks `squeue`, and counts no silence while the job is `SUSPENDED` and that rank stays stopped.

Tests: `test_suspension_under_srun_is_no_failure` and `test_paused_rank_under_srun_is_a_failure`. Cost: one `squeue` per node and suspension; if it fails, the pause counts.
