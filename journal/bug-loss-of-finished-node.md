# The loss of a finished node hid lost output and a missing archive

Found by a model tester; both are regressions of [letting a finished job succeed without that node](bug-success-of-replaced-attempt.md). In each, a node's ranks had returned 0 and its agent was killed
while another rank still ran. `mpiexec` exited with 0 and printed nothing.

| Case | Cause | Fix |
|---|---|---|
| `finished_node_loss_drops_output_with_status_0` | Behind a slow reader, the end of the output was still in the agent | The agent tells its launcher when its ranks have returned 0, and again when their output has left it. A loss between the two gives a message and status 1 |
| `finished_node_loss_skips_last_copy_with_status_0` | An archive prevented that success only if the job could restart | It does so under `--max-restarts 0` too |

Holding the node's result until its output is written would have restarted the job instead, but then a slow reader delays the last copy to the archive.

Both tests of `tests/fault/test_finished_node.py` fail without the fix. Cost: two small messages per node to its launcher.
