# A reset connection or a lost node ended a Slurm job

Found by an independent model tester of launchers. Case: `known_k65_slurm_step_loss`.

Despite `--no-kill`, `srun` kills its step when a connection to a slurmstepd is reset. `mpiexec` then waited 130 s and printed no resume command. A later `mpiexec`
named a lost node, since `SLURM_JOB_NODELIST` keeps it.

- `mpiexec` kills `srun`, its watchdog child first, once all relays have connected. The relays have their own connections.
- A relay that is silent for 2 s gets a message. A refusal after an orderly close proves its exit, and when all have exited `mpiexec` ends with the resume command.
- `mpiexec` asks `squeue` for the remaining nodes. If the step fails on a node that Slurm has not yet given up, it probes each node and starts again without the silent ones.
  That retry has no automatic test; in one manual run it resumed a job of three nodes on the two that remained.

Tests: `test_job_does_not_depend_on_srun` and the two after it in `tests/fault/test_slurm_events.py`. Cost: one `squeue` per start.
