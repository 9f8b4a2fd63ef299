# Programs that could progress got a deadlock error

Regressions of 31fa8fa, never released, found by a model tester who reviewed that commit. Cases:
`wide_wait_on_generalized_request_gets_deadlock_error`, `generalized_request_completed_by_signal_handler_gets_deadlock_error`,
`host_target_region_hides_parallel_region`, `libomp_helper_thread_counts_as_idle`. Each job ended after 2 to 3 s.

**Cause.** Two new verdicts rested on wrong assumptions.

- A generalized request counted as blocked unless the rank had another thread. A signal handler can complete it too. Beyond the 16th
  edge of a wait it was also merged into a group of peers, which skipped the check for threads.
- OpenMP workers, identified by their start routine in glibc's thread descriptor, counted as idle while `omp_get_level()` was 0 in the
  waiting thread. A target region on the host resets that level, and libomp's helper threads run target tasks outside any region.

**Fix.** Both verdicts are withdrawn, since a false error ends a correct job. The edge of a generalized request is never merged, and
counts only for the warning; the other requests of its `MPI_Waitall` still get a verdict. Every thread of the program counts as able
to send under `MPI_THREAD_MULTIPLE`, and the code that identified workers is gone.

**Rejected on paper.** Accepting only libgomp in programs that import no target function lists the known exceptions, but proves
nothing about the next runtime version or a library that is loaded later. A check for signal handlers would find those of the
Fortran runtime and of profilers, and needs a guess about which signals are asynchronous.

**Tests.** `tests/fault/test_uncertain_waits.py`. Its correct programs continue only after the detector has reported, so that load
cannot make them pass unexamined. libomp has no test, since no code tells OpenMP runtimes apart.

## The verdicts, with a proof

The withdrawal reopened `wait_on_generalized_request_hangs_silently` and the mode `multiple` of
`known_k24_idle_openmp_threads_prevent_verdict`.

**Fix.** `IdleProgramCheck` asks the kernel instead of a runtime. Every other thread of the program must be in a wait without a timeout
on a private futex, with the same CPU time as 3 s or more earlier. Only code of the same process can end such a wait, so there must also
be no signal handler at all, which needs no guess about signals, and no pending user-defined operation, the one callback that a wait
runs. Whatever cannot be read counts as able to run. The proof leaves out a debugger, another process that shares the address space,
and a futex wake-up that was queued in an io_uring.

**No fix is possible** for the rest. A rank with a handler, or with a thread that waits for time, input or another process, is in the
same state as in the correct programs of `test_uncertain_waits.py` until their signal or input comes, which may be at any time.

**Tests.** `test_a_generalized_request_that_nothing_completes_gets_an_error` and `test_a_cycle_beside_idle_openmp_workers_gets_an_error`
were expected failures before. `test_a_blocked_thread_*` has a correct program for each condition.
Their programs reset the signal handlers only in sanitized builds: a model tester noticed that a reset in every build would hide a handler that Libra installs.

**Cost.** A stalled rank with other threads reads their state in `/proc` every 3 s. gfortran's default handlers keep the warning.
