# Recorded hangs that did not recur, and records that need no change (K1, K62, K30, K53)

| Record | What was tried | Result |
|---|---|---|
| K1: one resume without two disks never exited | 63 of the 69 cases of `test_resumes_without_every_pair_of_disks`, at 3532a2f and a load average of 100 to 270; the run was then stopped | None hung. The cause remains unknown |
| K62: one job hung at its start on real machines | 168 starts of 12 ranks on 6 virtual nodes, with both networks, under `strace` delays of 5 to 200 ms in `clone`, `execve`, `connect`, `accept4`, `bind`, and sends and receives, on a loaded machine | None hung. The delay after `clone` forces the order that ef5a24e fixed. No real machines were available, so the cause remains unproven |
| K30: `mpi4py.futures` waits after `MPI_Comm_spawn` has failed | Read only | The call returns its error at once, and mpi4py then waits for its own thread outside MPI. Only `MPI_Comm_spawn`, a feature, would change that. docs/compatibility.md states it |
| K53: a launcher that is killed during a cut leaves the job running, and a cut node waits for `--restart-timeout` | Read only | An agent cannot tell either from a lost host or a lasting cut, in which the job must go on. The manual states both |
| K53: processes remain if the launcher and its agent are killed together | Reproduced | Open: `test_a_background_process_ends_if_mpiexec_and_its_agent_are_killed_together`. `GroupKiller` covers a rank's process group in jobs that can restart; using it in all jobs costs a descriptor per rank, and was not tried |
