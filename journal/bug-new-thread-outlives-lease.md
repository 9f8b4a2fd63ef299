# A new thread ran after its node had been replaced

Part of K11; the audit had met it once on a later version. A thread got its lease timer at the guard's next update, up to 0.5 s after its start. If the host was paused before that, the thread ran
on when it resumed, until another thread was scheduled and stopped the process.

Interposing `pthread_create` would miss a library that is loaded by `dlopen`. Instead a reserve of timers addresses the whole process: a thread that leaves a stop takes its own pending signal
first, or else one of the process, and the handler blocks further ones.

The rest of K11 is outside the reach of a process: writes that a kernel has accepted, a clock that stands still, and work handed to others. `docs/fencing.md` lists it.

Test: `test_threads_that_started_just_before_the_pause_run_no_code`.

Cost: 8 to 128 more POSIX timers per rank, which count towards `ulimit -i`, and one system call for each per renewal.
The gap of a child process has an expected-to-fail test, `test_a_child_process_on_a_replaced_node_is_fenced`.
