# Signals lost the final save

Found by an independent model tester of launchers. Cases: `known_k63_slurm_signal_misses_ranks`, `known_k64_final_save_lost`, `user_signal_during_recovery_is_dropped`.

| Sender | Cause |
|---|---|
| Slurm | signals a step's tasks, the relays, which ignored SIGTERM and died of SIGINT; it kills `mpiexec` with the batch script, and the relays then killed their agents |
| a signal to all processes | killed the agents |
| `timeout` | signals its command and then its group, which counted as a second signal |
| any, below a wrapper without `exec` | killed the wrapper, whose exit ended the rank |
| SIGUSR1 without a handler | killed the ranks, which restarted the job |
| SIGUSR1 during a resume or restart | went only to ranks that existed |

## Fix
- `SignalScope`: an agent takes a termination signal for the job's if its slurmstepd sent it, if the launcher of all nodes got it, or if up to seven witnesses
  report it within 2 s. Otherwise its host is shutting down, and it dies. Meanwhile it withholds its result, or ranks that save and return 0 would finish the job.
- A signalled relay outlives the launcher and logs locally.
- `RankSignals`: a signal goes to the MPI program and to the processes that catch it, and the exit of a wrapper that a job's signal killed waits for the program.
  A user signal stays pending until starting ranks have handlers, for at most 10 s. In a job step delivery waits 0.5 s and is dropped if slurmstepd has signalled the agent
  itself, as under `proctrack/linuxproc`, where the ranks have it already.
- The launcher drops a repetition within 1 s from `timeout`, or from another sender if one of the two is in its process group. Dropping every repetition would break
  a quick second signal. In join mode a second signal now sends the delayed interrupt before SIGKILL, which could otherwise count as a failure.

The script of K63 still fails for a plain `scancel`: it expects the last line in Slurm's output file, but Slurm has killed `mpiexec` with the batch script by then.
The save completes, and the line is in `libra-node-0.log`.

## Tests and costs
`tests/fault/test_job_signals.py`; the first three tests of `tests/fault/test_slurm_events.py`.
A host that shuts down is lost 2 s later. Under Slurm, signals take 0.5 s longer, and a killed `mpiexec` ends the ranks 2 s later.
A signal that another program sends to every process reaches the ranks twice, since an agent cannot know whether they got it.
