# A job that MPICH's mpiexec had signalled counted as finished

**Found by** a model tester. After SIGTERM to `mpiexec.hydra` the ranks saved and returned 0, and `--resume-or-start` then refused the job.

**Cause.** That launcher signals the process groups of its tasks, which the agent has left. Only Slurm's tasks got a signal recorder.

**Fix.** The task with `MPI_LOCALRANKID=0` gets one too. Its parent process takes a new session, since in the task's session it would end the orphaned state of that group, and SIGTSTP would stop one rank of each node.

**Test.** `test_mpich_launcher.py` has a model of the launcher, and fails without the fix. With the real one and 3 ranks, SIGTERM (also below a wrapper) and SIGINT gave status 1 and a resume, SIGUSR1 gave status 0, and SIGTSTP stopped no rank.

**Cost.** Two idle processes per node.
