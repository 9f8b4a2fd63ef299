# Tests that depended on winning a race

A model read the tests that were added after release 4c0c8a6, and the fault tests. It then forced the other order of each suspected race, and ran the tests while
random threads of their jobs were paused for up to 0.8 s. In each case below the product did what its manual says, so the test now waits for the event that it assumed.

| Test | Race | How it showed | Change |
|---|---|---|---|
| `test_the_loss_of_a_finished_node_fails_a_job_with_an_archive_and_no_restart` | The verdict on the killed node had to come within a sleep of 0.5 s | With the launcher or an agent paused for that time, the job ended with status 1 from the last copy, and named no node | The test waits until node 0 has published the failure |
| `test_a_child_process_that_is_resumed_first_is_fenced`, a known issue | The launcher had to stop before the child was resumed | With a delay in the launcher's `kill`, it stopped the child again in 3 of 3 runs, which would be an unexpected pass | The test waits until the launcher is stopped |
| `test_a_killed_job_leaves_no_overflow_directory` | The rank's warning had to reach stderr before the rank killed the launcher or the agent | No warning, once under random pauses | The rank waits until the warning is in the stderr file |

No assertion has changed. The first test still fails when its fix is taken out.

Another failure, of `test_forwarded_signal_spares_a_process_that_reads_the_output`, was [a bug of the agent](bug-output-filter-killed-before-it-has-drained.md).

`test_suspension_under_srun_is_no_failure` failed once before any Libra process had started: `salloc` reported an empty connection to its port, and `srun` then found the job expired.
The allocation had taken 2 s, so it was probably queued behind the previous test's job, and only a queued allocation needs that port. Tests on a shared cluster now first wait for idle nodes. The failure was not reproduced, so that is not proven to be its cause.
