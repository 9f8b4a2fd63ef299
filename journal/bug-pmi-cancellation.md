# A cancelled job under srun counted as finished

Found by a model tester. Case: `slurm_sigterm_under_pmi_marks_job_finished`.

Under `srun --mpi=pmi2` with `proctrack/pgid` or `linuxproc`, Slurm signals the ranks but not their agent. Ranks that saved and returned 0 marked the job as finished,
and `--resume-or-start` refused it. Before the first node reports the end of its ranks, it now asks `squeue`, and reports an interrupt if the job is `COMPLETING`.
A signal that leaves the job running (`scancel --signal`) is still missed: `test_sigterm_to_a_running_step_under_srun_is_an_interrupt` is expected to fail.

Test: `test_job_that_saves_when_slurm_cancels_it_stays_resumable`. One manual run with `sbatch -t 1` resumed too. Cost: one `squeue` at the end of such a job with `--checkpoint-dir`,
for up to 20 s if the controller does not answer. The job then counts as finished.
