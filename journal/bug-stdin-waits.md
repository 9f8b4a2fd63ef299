# A poll of unavailable stdin hung the job

Found by an independent model tester of restarts. Case: `known_k26_poll_on_stdin_hangs_after_launcher_loss`.

Only a `read` in a main thread counted as a wait for stdin. Now `poll` and `select` count too, if they have no timeout and no other descriptor, and so does a thread
that the main thread joins: the value of `pthread_join`'s futex is that thread's id.

The suggested rule, no CPU time and no MPI call, was rejected: it would end a rank that sleeps or waits for a file. For the same reason a poll with a timeout or with
further descriptors, and a thread behind a condition variable, still do not count. `tests/known_issues/test_launch.py` shows that.

Test: `tests/integration/test_input_waits.py`.
