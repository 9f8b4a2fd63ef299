# `pthread_exit` in `main` hung the job

Found by a model tester at 24d291d. Case: `pthread_exit_in_main_hangs_job`.

The library's threads never end, so the process outlived the program's last thread, and its heartbeats went on.

The thread that starts a library thread now sets a thread-specific key. Its destructor starts one more thread, which calls `exit(0)` once the main thread
has exited and `/proc/self/task` has only the library's threads besides it. A program that never ends that thread pays nothing; one that does exits up to
0.2 s late. Without `/proc` the hang remains.

Tests: the two `pthread_exit` tests in `tests/fault/test_rank_supervision.py`.
