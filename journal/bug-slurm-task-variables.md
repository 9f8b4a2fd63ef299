# All ranks of a Slurm node were task 0 with one GPU

Found by an independent model tester of launchers. Case: `known_k66_site_settings_ignored`.

Slurm takes a relay for its node's only task, and applies the job's GPU request to it. So every rank had `SLURM_LOCALID=0` and device 0, and `--ntasks-per-gpu`
or `SLURM_EXACT=1` prevented the start. The step now names all GPUs of its nodes; Slurm accepts only the job's smallest count per node, so a node with more gets
its own step. The agent sets the task numbers and divides the device list.

The case's script still fails for `--mca btl_tcp_if_include` and `PBS_NODEFILE`. The manual says that `--mca` has no effect, and promises no other batch system.

Tests: `test_ranks_get_what_srun_gives_its_tasks` and `test_slurm_exact_does_not_prevent_the_start`. Cost: one `scontrol` per start with GPUs.
