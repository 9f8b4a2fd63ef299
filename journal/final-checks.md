# Regression cases, large tests and earlier releases at 81f6f98f

All ran on 12 CPUs of a 32-core machine, beside other tests, at load averages of 200 to 1,000. Later changes to `src/` are not covered.

| Check | Result |
|---|---|
| The 258 regression cases | 251 pass, one of them in its second run. 3 are known issues, and 4 expect what the manual does not promise |
| The cases of lost output and of launching | 8 of 8 |
| `tests/known_issues`, with its large tests | 87 fail as expected, and 1 needs gfortran 14. The 81 rows of `docs/known-issues.md` and the 85 test functions match in both directions |
| The other 222 large tests | 155 pass, 3 more pass in their second run, 1 found a bug, and 63 did not finish (below) |
| The three programs of `docs/porting.md`, as built and checkpointed by f333647, 24d291d and b15c303, and then rebuilt | 69 of 69 runs give the right total: the same and other node counts, lost disks, the archive alone, `--resume-from`, `--resume-or-start` and a fresh start |
| The same without a rebuild | 7 of 9. The `mpi_f08` program of the two older releases gets "undefined symbol", as the changelog says. No release promised Fortran binaries |

## Cases that do not pass

| Case | Verdict |
|---|---|
| `known_k15_pointer_swap_saves_previous_step` | Known issue: `test_a_save_follows_a_swapped_pointer` |
| `known_k54_abort_loses_output_or_restarts` | Known issue, for its slow reader only: `test_abort_waits_for_a_slow_stream` |
| `imaginary_part_section_crashes_compiler` | Known issue: `test_imaginary_parts_of_a_section_compile` |
| `known_k24_idle_openmp_threads_prevent_verdict` | Its loop of `MPI_Test` gets the documented warning, and the case expects an error. The OpenMP part passes |
| `known_k63_slurm_signal_misses_ranks` | After a plain `scancel` it looks for the last line in Slurm's file, but the ranks then write to `libra-node-0.log` (`bug-job-signals.md`) |
| `restart_under_suspension_runs_ranks` | The rollback removes its trace. It passes with `LIBRA_ROLLBACK_EXCLUDE='*'` |
| `known_k16_snapshot_rollback_lets_both_sides_continue` | It starts a replacement 11 s after the cut, when the survivors have already taken the ranks. A copy that starts it after 8 s, with that variable, passes |

## Failures on the way

| Test | First run | Then |
|---|---|---|
| `test_node_that_wakes_after_the_job_has_ended_...[125]` | The woken host did not exit | A bug, fixed after this commit (`bug-paused-node-drops-unread-outcome.md`) |
| The case `fatal_errors_of_many_local_ranks_abort_agent`, 7,200 ranks | Its timeout of 110 s expired, as it had on four CPUs | Passed in 15 s once the other tests had ended. With 2,400 ranks it takes 9 s, and 24 s with b15c303. Its timeout had exposed `bug-interrupt-is-quadratic-in-ranks.md` |
| The deadlock ring of 4,096 ranks; the incast on 501 nodes through the agents | Healthy nodes were reported as unreachable, at a load average near 1,000 | Both passed once the other tests had ended |
| The incast on 501 nodes with direct links | 20.5 MiB against a bound of 16.5. At a72d9d7a on four CPUs both networks exceeded it | Passed then too. See below |

**The incast's memory.** My first guess was the pull window. Three quarters of the free budget or half of it made little difference: 17 to 18 MiB with half, so it is unchanged. A profile of the agent's page faults
showed that most of them belong to the deadlock survey, which starts when the senders have waited for some seconds, and gathers every rank's report on node 0. The test counts that as unexpected messages, so it depends on the
machine's speed. b15c303 stayed at 3 MiB on the same CPUs: its 4,000 probes took 0.02 s, and today's take 3.3 s, one round trip each.

At a72d9d7a on four loaded CPUs, `test_512_nodes` and the RoCE guest had failed, and both pass here. The test of ten minutes without an MPI call had required an empty stderr, and now requires exactly the note on the waiting job.

## Not finished

| Test | State |
|---|---|
| Every pair and every tenth of the disks, 75 tests | 13 ran and passed, with 3 to 11 nodes. All would take about four CPU-hours, by extrapolation. At 74b9adc5, 32 passed: all up to 12 nodes, one of 13 and one of 40 |
| `test_a_forecast_of_1024_ranks_survives_all_events` | Interrupted after 240 s for lack of time, without a result. At a72d9d7a on four shared CPUs it **failed** after 647 s: the losses and drains passed, but the host at half speed was not named within 300 s. That was not diagnosed, and has no known issue |
