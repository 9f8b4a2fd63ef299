# A spare or a lingering ssh session stopped a healthy job

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix |
|---|---|---|
| `unreachable_spare_kills_running_ssh_job`, `nohup_job_dies_with_terminal_during_ssh` | Any failed session aborted the job | Only one with a node that has not connected does; a spare gets a warning |
| `unreachable_spare_blocks_parent_above_32_hosts` | A node waited for the spare in its subtree | Spares have subtrees of their own |
| `missing_spare_removes_grace_period`, `missing_spare_makes_launcher_wait_for_lost_nodes_forever` | The launcher waited to hear from spares too | It counts nodes only |
| `login_script_background_process_hangs_start` | The relay waited for every child | It waits for its sessions |
| `ssh_tree_ignores_working_directory` | The subtree started before the `chdir` | It starts afterwards |
| `symlinked_working_directory_fails_over_ssh` | Only the resolved path was sent | `$PWD` is the second choice |
| `remote_missing_program_exits_1` | The relay's error had no status | It has; `test_missing_program_gets_one_line` expected 1 and now expects 2 |
| `exported_variable_name_ignored_over_ssh` | A bare name was dropped | It takes the launcher's value |

**Tests.** `tests/integration/test_remote_start.py`.

**Cost.** Up to 32 more sessions from the launcher. Above 32 spares, a dead one takes its subtree of spares along.
