# A poll of unavailable stdin hung the job

Found by an independent model tester of restarts. Case: `known_k26_poll_on_stdin_hangs_after_launcher_loss`.

Only a `read` in a main thread counted as a wait for stdin. Now `poll` and `select` count too, if they have no timeout and no other descriptor, and so does a thread
that the main thread joins: the value of `pthread_join`'s futex is that thread's id.

`epoll_wait` counts under the same conditions; its test fails without that change.

**No fix is possible** for a poll with a timeout or with further descriptors, or a thread behind a condition variable. A valid program that waits an hour for an optional key, or for stdin or a
socket, makes the same calls until it continues, and is promised to outlive the launcher. Closing the pipe would present truncated input as complete. `tests/known_issues/test_launch.py` shows it.

Test: `tests/integration/test_input_waits.py`.
