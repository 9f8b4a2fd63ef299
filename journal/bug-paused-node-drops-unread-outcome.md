# A node that was paused for over two minutes missed the job's outcome

**Found by** the large case of `test_node_that_wakes_after_the_job_has_ended_runs_no_code_and_exits_with_its_status`, in 2 of 9 runs at a load average above 400. The job had ended with 0, and the replaced host did not exit within 30 s.

**Cause, by reading.** The outcome waits in the paused agent's sockets. The event loop reads input before it runs timers, unless the pause began after `epoll_wait` had returned, which a busy host makes likely.
The mesh's sweep then ran first, and closed every connection without input for 120 s.

**Fix.** The sweep keeps a connection that has unread input.

**Evidence.** With that timeout set to 6 s and a pause just above it, 1 of 20 runs failed before the fix, and 0 of 72 after it. No test forces the order, so the cause is not proven.
