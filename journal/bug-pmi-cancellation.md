# A cancelled job under srun counted as finished

Found by a model tester. Case: `slurm_sigterm_under_pmi_marks_job_finished`.

Under `srun --mpi=pmi2` with `proctrack/pgid` or `linuxproc`, Slurm signals the ranks but not their agent. Ranks that saved and returned 0 marked the job as finished,
and `--resume-or-start` refused it. Before the first node reports the end of its ranks, it now asks `squeue`, and reports an interrupt if the job is `COMPLETING`.

That missed a signal that leaves the job running: `scancel --signal=TERM`, and the limit of a step (`time_limit_under_srun_counts_as_finished`, found by another model tester, who also hid the job with
`SQUEUE_STATES`; queries now drop those variables). The first task of each node now starts two processes with blocked signals where either tracker finds them, and the agent reads their pending
signals when its ranks have ended. Wrapping the program's handler would miss `sigwait` and later handlers, and a child would show in the program's `wait`.
`test_only_a_termination_signal_to_a_step_is_an_interrupt` fails without that. Cost: two idle processes per node.

Test: `test_job_that_saves_when_slurm_cancels_it_stays_resumable`. One manual run with `sbatch -t 1` resumed too. Cost: one `squeue` at the end of such a job with `--checkpoint-dir`,
for up to 20 s if the controller does not answer. The job then counts as finished.
