# Stale or hidden variables gave a process the wrong job

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix |
|---|---|---|
| `job_submitted_by_rank_runs_as_singletons` | An inherited `LIBRA_RANK` made `MPI_Init` ignore the new launcher | `MPI_Init` removes the launcher's variables, so any that a descendant has are new |
| `known_k17_pid_namespace_wrapper_gives_one_rank_jobs` | The PID namespace hid the agent | The node segment among the open descriptors counts too |
| `python_child_with_copied_environment_fails_in_init`, and a later model tester's `python_child_with_copied_environment_fails_under_pmi` | Python passes on its copy of the initial environment | Numbers of descriptors are ignored if the segment is not open and an ancestor has mapped it |
| `appnum_is_zero_under_mpich_mpiexec` | Nothing asked the PMI server | `get_appnum`. Slurm answers -1, and programs read the attribute without its flag, so ranks with the command of rank 0 keep 0 |
| `pmi_helper_holds_rank_descriptors_hangs` | The helper inherited the rank's descriptors | It closes them |

**Rejected.** A fingerprint of the launcher's variables, instead of their removal, would refuse a plain program in a batch script that a rank has submitted.

**Tests.** `tests/integration/test_rank_identity.py`, `test_a_wrapper_in_a_pid_namespace_cannot_hide_the_job`.

**Cost.** A program cannot read `PMI_RANK` or `SLURM_STEP_NUM_TASKS` after `MPI_Init`. A wrapper that clears the environment, closes the descriptors and enters a PID namespace leaves no trace of the job. A child with a copied environment keeps `LD_AUDIT`.
