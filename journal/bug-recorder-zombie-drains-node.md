# A task that failed at once drained its Slurm node

**Found by** CI under AddressSanitizer on a loaded machine: after `test_srun_fails_with_its_options`, slurmstepd reported `Unable to destroy container in pgid plugin, giving up after 63 sec`, and every later test that needed that node failed.

**Cause.** The signal recorder is a child of slurmstepd, which reaps only tasks. It therefore leaves the task's process group, but only once it has been executed. With invalid `LIBRA_OPTIONS` the task could exit first.
slurmstepd then killed the group, and the recorder's zombie kept it alive.

**Fix.** `MPI_Init` waits up to 5 s for the recorder to leave the group. The recorder starts while the helper does, so there is usually no wait.

**Test.** `test_a_task_that_fails_before_its_recorder_runs_leaves_no_zombie` delays the recorder by 1 s.

**What remains.** A task that is killed within those milliseconds can still leave the zombie. Expected to fail: `test_a_task_that_is_killed_before_its_recorder_runs_leaves_no_zombie`.
