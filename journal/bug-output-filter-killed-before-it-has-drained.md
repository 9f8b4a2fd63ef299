# A rank's output filter was killed before it had written the end of the output

**Found by** a model that looked for intermittent tests. With `exec > >(tee log); exec ./model` as a rank, the job ended with status 0
and without its last lines: in 25 of 50 runs with `tee` and 49 of 50 with `gzip`, on 4 loaded CPUs. Release 4c0c8a6 has it too.
It settles `output_filter_is_killed_before_it_has_drained`, and made `test_forwarded_signal_spares_a_process_that_reads_the_output` intermittent.

**Cause.** The agent killed every remaining process as soon as the node's last rank had exited, and no process waits for a process substitution.

**Fix.** `ChildRanks::drain_filters` first kills only the processes that are not filters, since they may hold a write end of the pipe. A filter is a
process whose stdin is a pipe other than that of rank 0, or a descendant of one. The agent waits for the filters for up to the grace period, and then names one and kills them.
The last rank's lease stays in force meanwhile, so a filter is fenced like any other child. After a failure only a node whose ranks had finished waits, so that a restart is as fast as before.

A model tester found two gaps in the first version: a reader of stdout that paused for the grace period (`slow_reader_truncates_filtered_output`), and the loss of a finished node
(`lost_finished_node_kills_filter_with_status_0`), each killed a filter with status 0. The grace period now counts polls in which the agent's output is not blocked.

**Open, a regression of that.** A filter that writes for ever, faster than the reader, is then not killed. A bound on the bytes after the last rank's exit was not tried.
Expected to fail: `test_an_endless_filter_with_a_slow_reader_is_killed`.

**Tests.** `tests/integration/test_output_filters.py`: five of its eight cases fail without the fix; the others check that nothing else delays the end.
Each of the three `DrainingSupervisor` unit tests fails without its part: the kept lease, and the two gaps.

**Cost.** One more listing of the agent's descendants at the end, and steps of 20 ms while a filter runs. A background process with a pipe as its stdin that
ignores the end of file now delays the end by the grace period.
