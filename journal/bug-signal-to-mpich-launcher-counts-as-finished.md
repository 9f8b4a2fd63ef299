# A job that MPICH's mpiexec had signalled counted as finished

**Found by** a model tester. After SIGTERM to `mpiexec.hydra` the ranks saved and returned 0, and `--resume-or-start` then refused the job.

**Cause.** That launcher signals the process groups of its tasks, which the agent has left. Only Slurm's tasks got a signal recorder.

**Fix.** The task with `MPI_LOCALRANKID=0` gets one too. Its parent process takes a new session, since in the task's session it would end the orphaned state of that group, and SIGTSTP would stop one rank of each node.

**Test.** `test_mpich_launcher.py` has a model of the launcher, and fails without the fix. With the real one and 3 ranks, SIGTERM (also below a wrapper) and SIGINT gave status 1 and a resume, SIGUSR1 gave status 0, and SIGTSTP stopped no rank.

**Cost.** Two idle processes per node.

**A regression of the fix.** The rerun of `abort_code_lost_under_pmi_launchers` gave status 9 or 1 in 21 of 40 runs. At the job's end the helper killed the recorder's parent, inherited the child,
and so made the task's process group unorphaned for a moment; the child's exit then sent SIGHUP to the stopped rank. The helper now leaves the recorder to end with its pipe, and the case passes 40 of 40.
`test_the_end_of_the_signal_recorder_sends_no_sighup_to_a_stopped_rank` failed in 1 to 3 of its 4 repetitions in each of 8 runs without that.
