# Sleeps on an overloaded machine counted as computing

**Found by.** `test_cycle_without_a_verdict_gets_one_warning[test_loop-2]`, which failed once under AddressSanitizer at a load average
near 190 on 32 cores. A loop of `MPI_Test` and `usleep(1000)` got the note for computing ranks instead of the warning.

**Cause** (inferred; the failure did not repeat in 9 jobs under load). Each sleep explained at most 100 us of CPU time. With 600 sleeps
per second, 4 us more per sleep end the stall before the warning. An instrumented build showed about 25 us per sleep beside spinning
processes, and intervals with up to 83 us beside processes that start and exit continually.

**Fix.** Each sleep beyond 40 per second explains up to 300 us more, but only of system time. The program's own computation is user
time, and is judged as before.

**Test.** `StallTimerTest.ExpensiveSleepsOfAnOverloadedKernelAreAStall` failed without the fix. The fault test is unchanged.

**Cost.** A loop that sleeps that often, and does up to 0.3 ms of work in system calls each time, can now get the warning.

## Short work between tests

**No fix is possible** for `test_short_work_between_tests_gets_no_warning`. A stuck loop that delays its next test with 100 empty
iterations must get the warning, and one that does 100 iterations of work must not. The two make the same calls at the same times, and
can even be the same machine code.
