# A poll of unavailable stdin hung the job

Found by an independent model tester of restarts. Case: `known_k26_poll_on_stdin_hangs_after_launcher_loss`.

Only a `read` in a main thread counted as a wait for stdin. Now `poll` and `select` count too, if they have no timeout and no other descriptor, and so does a thread
that the main thread joins: the value of `pthread_join`'s futex is that thread's id.

`epoll_wait` counts under the same conditions; its test fails without that change.

A model that looked for intermittent tests saw the hang return after a pause of the rank: the kernel continues `poll` as `restart_syscall`, which now counts too.
`test_a_poll_that_continues_after_a_pause_ends_the_job` hangs without that.

**No fix is possible** for a poll with a timeout or with further descriptors, or a thread behind a condition variable. A valid program that waits an hour for an optional key, or for stdin or a
socket, makes the same calls until it continues, and is promised to outlive the launcher. Closing the pipe would present truncated input as complete. `tests/known_issues/test_launch.py` shows it.

Test: `tests/integration/test_input_waits.py`.
