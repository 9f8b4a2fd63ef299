# A job counted as successful before its last copy to the archive

Found by model testers at 24d291d. In each case the success of the ranks was taken for that of the job.

| Case | Effect | Fix |
|---|---|---|
| `interrupt_during_last_copy_with_spare_exits_zero_unarchived` | The nodes were killed during the copy, and `mpiexec` exited with a spare's 0 | A launcher with several agents needs a node's `ArchiveSuccess`. It cannot go by slots, since a resume can give a spare's slot a node index |
| `spare_exits_zero_after_failed_last_copy` | In join mode the spare's own `mpiexec` exited with 0 | The nodes end among themselves first, keep answering the spares and standbys, and send them the outcome after the copy |
| `failed_last_copy_marks_job_finished_and_refuses_resubmission` | After status 1, `--resume-or-start` refused a job "that has finished" | The archive records the finish after its seal, and the checkpoint directory after that |

A model tester also found `spare_lost_before_job_end_fails_last_copy`: the neighbors of a silent spare awaited it for the failure timeout before they started the copy, and the other nodes'
round timed out. With an archive, the copy now starts as soon as the outcome is known, while the outcome is still being passed on.

Tests: `JobEndScenario.ASilentSpareDelaysTheLastCopyOnNoNode`, `RemoteAgents.TheSuccessOfASpareDoesNotCoverAnInterruptedLastCopy`, `JobEndScenario.SparesAndStandbysExitWithTheStatusOfTheLastCopy` and `tests/fault/test_job_finish.py`.

Cost: in join mode a spare's host is busy until the copy ends, and the archive gets one more small write.
