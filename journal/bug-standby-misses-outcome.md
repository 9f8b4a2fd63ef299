# A paused or cut-off standby missed the job's outcome

Found by a model tester at 24d291d (`paused_node_replaced_by_rerun_exits_with_failure`), and in an earlier test run. The agent waited for `--join-timeout`, exited with 1 and
advised resuming a finished job.

A replaced neighbor was forgotten once another process held its slot. Any other standby got the outcome as one unacknowledged message, and only if it had asked in the last 4 s of the
last epoch. `NonMemberTable` now keeps both by address, without expiry, and a standby that was heard within the failure timeout is awaited like an overlay neighbor. That can delay the
exit of the others by the failure timeout.

`full_socket_buffer_hides_job_end_from_paused_node` had two causes. Keepalive messages filled the paused agent's receive buffer within hours; the connection now stays open without them. And a
connection with a full buffer counted as stalled and was reset after 5 s, although no new one can be set up to a paused agent; it is now kept. Removing the messages alone did not pass the case.

Tests: `JobEndScenario.NoMessagesAccumulateAtAReplacedNodeThatStaysPaused`, `JobEndScenario.APausedNodeThatARerunHasReplacedFindsTheOutcome` and `JobEndScenario.AStandbyThatIsPausedOrCutOffAtTheEndFindsTheOutcome`.
