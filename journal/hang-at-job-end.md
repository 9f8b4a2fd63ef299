# A job that never exited

## Problem
One of 8,337 resumes without two disks (c56dda0, 31 ranks on 29 virtual nodes, load average about 200) printed every rank's
`restore 2 intact`, then nothing, and was killed after 120 s. No process state was recorded. **The cause is not known.**

## Evidence
- The repair was not the cause. Each node creates its space reserve just before it starts its ranks, and the reserves are newer than the
  revised commit records. The repair had therefore ended, and `Attempt` withheld no result.
- The directory does not show whether the agents had an outcome: a job with another command does not record its end.
- The host had 32 cores, so the ranks had direct links and polled. A repetition under `taskset` has neither, and my first 817 runs missed that.

## One unbounded wait, now fixed
An agent closes its control stream, removes unused overflow directories, and exits. The launcher killed a silent agent only while its stream
was open, so an agent that was paused or blocked after the close kept `mpiexec` waiting without a message. With a `SIGSTOP` in the
agent's `_Exit`, the fixed launcher ends after 11 s with status 0. The symptoms match, but nothing shows that this happened in that job.

## Read without a finding
- Every sleep of a rank or a data thread ends within 0.5 s, so a lost wake-up is no hang.
- The end of a link that has unacknowledged messages reconnects by its own timer. The barrier keeps the peers of `close_links` in the library.
- The coordinator polls for results on every tick. A late agent's neighbours repeat `JobEnd`, and the launcher interrupts it after the timeout.
- `SIGCHLD` is blocked before any thread starts.
- The stop of a `std::jthread` that waits on a `condition_variable_any`, as at each agent's exit, ended in 400,000 of 400,000 runs.

## Repetitions, none of which hung
All ran on 10 cores. A preloaded library reported 32 cores and delayed random socket, epoll and eventfd calls. Some runs also got random
`SIGSTOP`s of up to 1.3 s. The small jobs had 3 to 9 nodes and 0 to 13 barriers, which moves the set-up of direct links across `MPI_Finalize`.

| Job | Delays | c56dda0 | 57fac30 |
|---|---|---|---|
| the resume, through the agents, without the library | none | | 817 |
| the resume, `--network direct`, without the library | none | 392 | 379 |
| the resume | none or up to 16 ms | 2,640 | 1,249 |
| the resume | 0.3 to 1.8 s | 268 | |
| small | none or up to 16 ms | 5,777 | 5,811 |
| small | 0.3 to 1.8 s | 1,082 | 987 |

That is too few resumes to exclude a rate of 1 in 8,000. At the highest rate of jobs, 87 more did not start because `bind` found no free port
(`Address already in use`), probably because of connections in `TIME_WAIT`.

A test that exceeds its timeout now lists the job's processes with their states and wait channels, so the next occurrence will show which
processes remained.

## `map::at` in the test of `srun` and `--resume-or-start`
An agent catches exceptions and would not print `std::out_of_range`. The test client prints it for an unknown command, and the test came in
the same commit as the command `gate`. A client from before that commit aborts with exactly this text, so the likely cause is a build that was
older than the tests. The client now names the missing command.
