# OpenMP workers and computing loops hid a deadlock

Known as K24 and K25, and reproduced by a model tester. Case: `known_k25_spinning_openmp_threads_hide_deadlock`.
`known_k24_idle_openmp_threads_prevent_verdict` stays open for its loop of tests.

**Cause.** Under `MPI_THREAD_MULTIPLE` any other thread prevented a verdict, and any CPU time prevented the warning.

**Fix.** A cycle whose ranks use CPU time but complete nothing for 20 s gets one note per job, worded as a possibility. A verdict
beside idle OpenMP workers was [withdrawn and then replaced](bug-false-deadlock-verdicts.md).

**Rejected on paper.** A parallel region of the library's own would list the workers, but may create threads in a correct program.
A blocked thread's program counter in `/proc` says nothing about one that spins.

**No verdict is possible** for a loop of tests. Take a stuck loop, and the same loop that sends after N iterations. Up to iteration N
the library sees the same calls, for any N, so an error for the first is an error for a correct program. The same holds for a thread
that may send later, and for a running candidate of a wildcard. It is also why K52's loop, with a few microseconds of work per test,
cannot be told from one that spins and may get the warning.

**Tests.** `tests/fault/test_hidden_deadlocks.py`: `null_wait`, `computing_tests`. Open: `tests/known_issues/test_deadlock_verdicts.py`.

**Cost.** A correct job whose ranks wait for each other in tests or threads for 20 s while they compute prints one note.
