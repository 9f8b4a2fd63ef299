# The progress thread polled during fork and exit, and not at all in two other cases

**Found by.** A model tester of c5afa96, which added the thread.

| Symptom | Cause | Fix |
|---|---|---|
| A forked child hung in `MPI_Finalized` | The thread held the library lock at the fork | Polls are blocked during a fork, and a poll ends only after its unlock |
| `exit(5)` with a pending send ended in signal 11 | The thread read a buffer that a static destructor had freed | An `on_exit` handler blocks polls |
| A send stalled while its rank waited for other, complete sends | Every wait postponed the thread, even without a poll | Only a call that has polled postpones it |
| Sends stalled after a `longjmp` from an error handler | The call's depth never returned to 0 | A callback counts as outside the library |

**Later handlers.** An exit handler precedes only earlier ones and cannot be removed, so it is registered by the first 256 calls that return with pending output, and then at
doubling intervals. A handler that the program registered after its send still crashed. `exit` first runs its caller's thread-local destructors, so the thread of `MPI_Init` and each
sending thread now register one that blocks polls; a key's destructor unblocks them if only the thread ends. The scenario `exit_with_late_handler` fails without that.

glibc keeps a record of 32 bytes for that destructor, and neither runs nor frees it when `main` calls `pthread_exit`. LeakSanitizer reported it, which failed two tests of
`test_rank_supervision.py` in CI. The sanitized build excludes this one allocation from the leak check.

**Still open.** `exit` in any other thread, for which the library can register nothing: `test_exit_in_a_thread_without_mpi_calls_may_free_the_buffer_of_a_send`.

**Tests.** `tests/fault/test_progress_thread.py`.

**Cases.** `forked_child_hangs_on_lock_of_progress_thread`, `progress_thread_crashes_exiting_rank`,
`waits_for_completed_sends_postpone_progress_thread`.

**Cost.** One store per poll, and about 300 exit handlers at most. Once exit has begun, sends advance only within calls.

A later model tester found that a fault in the thread killed the rank, since the thread blocked every signal (`progress_thread_bypasses_sigsegv_handler`). It now accepts `SIGSEGV` and `SIGBUS`,
and counts as being inside a call, so a handler may exit or abort. Test: `test_messages_arrive[fault_in_thread]`.
