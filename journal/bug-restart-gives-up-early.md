# Restarts that gave up, or waited for ever, although the job could go on

Found by model testers at 24d291d. The simulation tests are in `tests/simulation/membership/failure_handling_test.cpp`, the others in `tests/fault/test_further_failures.py`.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `one_cut_link_without_spare_exhausts_restarts` | Without a spare the same nodes tried again each time | At the second cut without progress, the ranks of one end go to the survivors | `ALinkThatStaysCutWithoutASpareCostsOneOfItsEnds` |
| `silent_spare_with_short_restart_timeout_ends_job` | The timeout expired while the spare was undecided | The verdict on a spare gets the allowance of a ballot | `TheRestartTimeoutDoesNotInterruptTheVerdictOnASilentSpare` |
| `restart_timeout_without_files_names_no_node` | Only nodes of the current view were listed | Replaced hosts that are absent are listed too | `TheRestartTimeoutNamesTheReplacedHostsWhoseFilesAreMissing` |
| `brief_disk_error_after_spares_are_used_ends_job` | Disk errors were compared with the configured spares, and the launcher kept the first lost agent as the cause | The roster has the spares that remain; a restart clears that loss | `AnAttemptKnowsOnlyTheSparesThatRemain` |
| `supervisor_reruns_failed_disk_until_job_gives_up` | Each rerun got its index back | In join mode an agent writes and syncs an unnamed file in its node directory, and a running job rejects it after `EROFS` or `EIO` | `test_a_rerun_with_a_failed_disk_does_not_use_up_the_restarts` |
| `dead_node_and_stalled_disk_hang_restart` | The watchdog counted a dead node as a stalled disk | Nodes acknowledge a probe request at once, and only those count from 3/4 of the timeout on | `test_a_stalled_disk_fails_its_node_although_another_node_is_lost` |

Excluding a host by the history of its disk would also have excluded it after a repair. The node that is dropped for a cut link stands by, and takes its ranks back at the
next restart, which costs two more restarts if the link is still cut.
