# Fault tests that depended on the speed of the machine

**Found by** a model that read the tests and then forced other orders: random pauses of single threads, delayed system calls, late hosts, and delays in the test process. The product was right in each corrected case.

| Test | Cause | Forced by | Correction |
|---|---|---|---|
| `test_cut_of_8_seconds_is_no_failure` | The cut lasted 8 s plus the three `nft` commands of `heal()`. | A delay of 1.2 s after each of them failed `direct-reset` with `unreachable for 10.3 s`. The failure under overload at 9b1bc41 was the same case, with 10.4 s; its logs do not exclude late agents. | The rules expire in the kernel, 8 s after the first one. The 7 s cut of the test with a long retransmission timeout does so too. With 11.5 s instead of 8, all three kinds of cut fail the test, so the rules take effect. |
| `test_pause_of_a_node_or_suspension_of_the_job_is_no_failure` | The pause lasted 8 s plus a scan of every process in `/proc`. | A scan of 2 s failed it. | The scan precedes the pause. |
| `test_a_nested_wrapper_with_an_exit_trap_leaves_time_to_save` (expected to fail) | `save_on_signal` subtracted the result of `MPI_LOR` from its remaining steps. With one rank that is the signal's number, 15, so the slow save began after 0.3 s instead of 4 s and could precede the kill. | It passed in 1 of 12 runs with random pauses. With `exit_group` delayed by 0.6 s, the save succeeded in 2 of 3 runs. | The program reduces 0 or 1. The save then succeeded in 0 of 3 runs. |
| `test_slow_exit_is_reported_as_an_exit_and_delays_the_restart` | `slow_exit` gave all its threads the lowest priority before `_exit`. A thread that then got no CPU for 3 s had neither a heartbeat nor the kernel's exit flag, so the rank counted as paused. | 15 busy loops on its 3 CPUs failed 7 of 16 runs with `no heartbeat`. | Only the exiting thread has the lowest priority, and it alone holds the memory, as a file. Under that load 12 of 12 runs passed, as did 24 of 24 of the core dumps. The exit was unfinished after 9 s in 8 of 8 runs, and 6 of 6 failed with `find_slow_exit` disabled. |

Each corrected test gives its expected result under the delays that broke it.

**Not changed.** `isolate_hosts` adds its rules host by host. `test_minority_names_itself_and_only_the_majority_continues` needs seven, and sees other failed nodes if they are far apart: it passed 2 of 2 runs with
0.15 s after each command, and 1 of 2 with 0.3 s. Tests with a `--failure-timeout` of 1 to 4 s fail if a healthy process gets no CPU for that long.

`test_ranks_that_compute_or_complete_operations_get_no_warning[other_loops]` failed once for `test_bursts`, with its 6 ranks and about 20 other busy processes on 3 CPUs. By reading, a burst still yields 780 times where ranks outnumber
the CPUs, and each yield then lasts the time slices of all those processes, so the burst exceeds 15 s. The result is a false warning. With a CPU per rank, a failed test does not yield.
