# Waits without a peer hung silently

Found by model testers. Cases: `missing_pready_under_thread_multiple_hangs_silently`,
`null_wait_in_test_loop_suppresses_warning`, `slow_isave_in_waitany_warns_of_deadlock`, `status_during_stalled_save_says_no_rank_waits`.
`wait_on_generalized_request_hangs_silently` was [fixed later](bug-false-deadlock-verdicts.md).

**Cause.** A request without an edge meant two things: "ends without other ranks" (a save) and "only this rank can end it" (a
generalized request, a partition that is not ready). The second hung without a report. The first did not keep `MPI_Waitany` from a
warning, and `libra status` did not count it as a wait. A wait for no request counted as activity, so its loop was never queried.

**Fix.** The second kind has an edge to its own rank; that gives a warning at most with other threads, and always for a
[generalized request](bug-false-deadlock-verdicts.md). An empty clause now releases its rank under both criteria. The status names a long call without edges; it does
not name the node whose disk stalls. A wait without an active request only checks for a failure.

**Tests.** `tests/fault/test_hidden_deadlocks.py`: `test_a_request_that_only_its_rank_*`, `null_wait`, `generalized_with_thread`;
`ScriptedReports.AWaitThatASaveCanEndIsNotSuspected`, `StatusText.NamesALongCallThatWaitsForNoRank`.

**Cost.** A correct wait of 15 s for a generalized request or a partition that another thread completes can now get the warning.
