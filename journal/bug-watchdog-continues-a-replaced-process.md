# The lease watchdog continued a replaced node's process just before its kill

**Found by** repeated runs of the suite under ASan on a loaded machine: `test_ranks_that_are_cut_off_get_their_error_and_are_then_stopped[node]`
counted 3 steps of the old rank's daemon after the new attempt had started. No release has the watchdog.

**Cause.** After stopping the agent's descendants, `LeaseWatchdog` continues them if the lease has meanwhile become valid. `kill_ranks` withdrew the lease,
which reads as an infinite one, a moment before it sent `SIGKILL`. A process without the library could run in between.

**Fix.** The lease is withdrawn after the first `SIGKILL`.

**Tests.** `DrainingSupervisor.TheWatchdogKeepsTheLeaseUntilTheProcessesAreKilled` fails without it. Under `strace -e inject=kill:delay_enter=70000` the unchanged
fault test failed in 4 of 24 runs before, and in none of 24 after. The three failures whose traces were read each show the `SIGCONT`.

**Cost.** None.
