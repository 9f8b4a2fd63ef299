# A paused or cut-off standby missed the job's outcome

Found by a model tester at 24d291d (`paused_node_replaced_by_rerun_exits_with_failure`), and in an earlier test run. The agent waited for `--join-timeout`, exited with 1 and
advised resuming a finished job.

A replaced neighbor was forgotten once another process held its slot. Any other standby got the outcome as one unacknowledged message, and only if it had asked in the last 4 s of the
last epoch. `NonMemberTable` now keeps both by address, without expiry, and a standby that was heard within the failure timeout is awaited like an overlay neighbor. That can delay the
exit of the others by the failure timeout.

Tests: `JobEndScenario.APausedNodeThatARerunHasReplacedFindsTheOutcome` and `JobEndScenario.AStandbyThatIsPausedOrCutOffAtTheEndFindsTheOutcome`.
