# Stdin was truncated, or blocked the launcher

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `short_read_of_stdin_file_truncates_input` | One `pread` counted as the whole file | It is repeated | `test_a_file_with_short_reads_is_passed_whole` |
| `stdin_read_error_becomes_end_of_file` | -1 became 0 bytes | The agent gets the error, and ends the job once rank 0 waits for more | `test_a_reset_stdin_fails_only_a_job_that_reads_it` |
| `second_stdin_reader_blocks_launcher_and_signals` | A blocking read followed the poll | A second, nonblocking open file, or `MSG_DONTWAIT` | `test_another_reader_of_stdin_does_not_block_the_launcher` |

**Rejected.** Ending the job at the error itself: the agent reads ahead, so a reset login socket would end a forecast that never reads.

**Open.** `known_k26_poll_on_stdin_hangs_after_launcher_loss`: a rank that waits for unavailable input in `poll` or in a second thread is not noticed. That now also applies after a read error. Not attempted yet; a fix must not end a program that merely
listens for commands. Expected to fail: `test_a_poll_of_unavailable_input_ends_the_job`.
