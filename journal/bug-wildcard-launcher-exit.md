# Other hosts kept running after mpiexec was killed

Found by a model tester. Case: `killed_mpiexec_leaves_slurm_job_running`.

Under Slurm, and with ssh aliases, the launcher advertises the wildcard host. The mesh recorded its orderly close under that address, and the relay looked it up under the
resolved one. The other hosts took the kill for the loss of one node and restarted the job. Under Slurm this was a regression, since the death of `srun` used to kill the step.
The relay now looks up the source address of the launcher's messages.

Test: `test_killed_launcher_ends_the_job_on_another_host[alias]`. No cost.
