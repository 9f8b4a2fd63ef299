# The signal recorder ended a wrapper's `wait`, which gave status 0 to a failed job

**Found by** a model tester (`signal_recorder_ends_wait_of_wrapper_with_status_0`). A regression of a06815e.

**Cause.** Under `srun --mpi=pmi2` the recorder was a sibling of the rank, and so a child of any wrapper. It exits before the rank, and a wrapper that calls `wait()`, such as `setsid -w`, took its status.

**Fix.** It is a sibling only of a rank that is Slurm's task itself (`SLURM_TASK_PID`). Otherwise the agent starts it, and its child stays in the task's process group.

**Test.** `test_a_wrapper_under_srun_has_no_child_besides_the_program` fails without the fix.

**Cost.** `proctrack/linuxproc` signals only descendants of the task, so below a wrapper that survives `scancel --signal=TERM` that signal is missed again, as in 4c0c8a6:
`test_sigterm_to_a_wrapped_step_under_linuxproc_is_an_interrupt`. A descendant would be a child of the wrapper or of the program. One without an exit signal would be invisible to `wait`, but `execve` resets
that signal, and without `execve` it would keep the rank's memory. The effect is a refused `--resume-or-start`, which is less harmful than a false status 0.
