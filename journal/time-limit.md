# Stopping before a time limit

## Problem

A forecast outlasts one allocation. The manual asked for `--signal=B:TERM@600` and a chain of dependent submissions. The user had to guess
the 600 s, the image after SIGTERM has 150 s whatever its size, and a program with its own saves died from that signal.

## Who decides

| Option | Outcome |
|---|---|
| a timer in the launcher | Rejected: the job outlives the launcher's host, and then needs the stop most |
| every agent, from its own measurements | Rejected: hundreds of requests and messages, and a save's duration is the same on all nodes anyway |
| node 0 of the current attempt | Chosen. It sends the request of `libra stop`, which has no deadline and survives a restart |

The limit travels as a duration. An absolute time would depend on the hosts' clocks, and a duration in the job description alone would be late by the
start of the step, so the launcher's welcome carries the time that has passed.

## The reserve

Three times the longest save plus the longest archive task of node 0, plus 60 s. The factor covers a save and a copy in progress, the last ones, and
the same again as slack. The longest is used because the first image is the largest. A task that is still running counts with its elapsed time, so no
separate "archive not measured" state is needed. In the Slurm test (limit 60 s, 4 ranks) the stop began 7 s before the limit; with an archive that
hangs for 6 s under a limit of 40 s it begins more than 10 s before, instead of 4 s. No reserve has been checked against a real parallel file system.

A paced save lasts up to a minute longer than the stop's own, which runs at full speed. Leaving the paced time out would reserve nothing for a save that has ended within it, and node 0 does not know for how long
the slowest node was paused. So the paced time, an upper bound for that work, counts once and not three times. For a save of 75 s with 60 s of pacing the reserve is 165 s instead of 285 s, as for the 35 s of an unpaced one at full size.

For a program's own saves, the first design stopped at the last save that would fit. A run of 5.5 h with hourly saves under a limit of 6 h would
then stop at 5 h, although it finishes in time. So the wait for a save is capped at a tenth of the limit. If that save does not come, SIGTERM at half of the
reserve still gives a sealed archive. The status is 75 only if this job has saved; otherwise a requeueing script would loop for ever.

A job without any checkpoint is never ended by the allocation's limit. An administrator may have extended it, and nothing would be saved.

A real SGE 8.1.9, in a private prefix, corrected one guess: the job's `config` file has no `h_rt`, so the limit comes from `qstat -j`. With `-pe mpi 3 -l h_rt=24`
the job then had three ranks and stopped after 18 s. The tests keep that output as text; PBS and LSF were not available.

Not done: following `scontrol update TimeLimit`. An extension costs one early requeue; a reduction can lose the steps since the last archived image.

## The batch host

The wrong guess was that Slurm requeues a job whose batch host fails. With `--no-kill`, 22.05 and 24.11 both log "Killing StepId=batch" and leave the job
running on the other nodes until `TIMEOUT`. Without `--no-kill` any lost node costs the allocation.

| Option | Outcome |
|---|---|
| a successor with `--dependency=afternotok` | The script cannot recover the options of its own `sbatch`, and the allocation idles until its limit |
| a watcher step on another node | It polls the controller for the whole run, and cannot see the job's outcome |
| the relays requeue (`--requeue-on-batch-host-loss`) | Chosen. They know that the launcher is gone, and the outcome |

Relays act one second apart by slot, and the first request ends the rest. A spare does not act on 0 or 75, since it exits before the seal.
For any status but 75 they wait until Slurm has removed the batch host, so that a node that is merely cut off cannot end a healthy job.
A host that is set down while alive closes its connections in order, which looked like `kill -9` of `mpiexec` and ended the job; with the option that counts as a loss.

The script passes `--allow-older-checkpoint` only after an allocation that did not end with its own requeue. Always passing it would turn an
unmounted archive into a fresh start.

## A program that returns 0 at SIGUSR1

It was marked as finished, and the resubmission refused. Status 75 would be cleaner, but scripts of three releases expect 0. The status stays,
and the job is not marked if the first save after the signal was the last and the ranks ended within the grace period. A wrong "unfinished" costs one resume
without steps.
