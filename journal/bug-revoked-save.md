# What a failed commit left behind

Found by model testers of storage and of restarts, and by the simulations (K45, K46). All three are in `SaveProtocol::revoke_commit`.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `known_k45_failed_and_interrupted_first_saves_block_start` | `may_have_confirmed` stayed set | It is cleared with the void range while the attempt has confirmed nothing | `test_a_failed_and_an_interrupted_first_save_are_no_checkpoint` |
| `failed_save_on_dead_disk_is_resumed_as_checkpoint` | The save was called failed although its record stayed and nothing voided it | No disk can be written then, so the error says that a restart may use the save | `test_a_save_whose_failure_no_disk_can_record_is_not_called_failed` |
| K46, which has no script | A full disk had no space for the void range | It is written again after the save's shards are deleted | `RevokedSave.AFullDiskVoidsItOnceItsShardsAreDeleted` |

Combining the nodes' flags with AND was rejected: one disk that returns to an earlier state would hide a confirmation. The fixes cost nothing in a save that succeeds.

**The rest of K45**, found by a model that read the fix. The commit record was removed before the flag was cleared, so a kill between the two still refused the next start. So did an interrupted second save if the
void range could not be written. The range is now written first, and again before the next save if that failed. `RevokedSave.AnInterruptionAfterAFailedFirstCommitRefusesNoStart` interrupts at every
disk operation and fails without the fix. A disk that has accepted no write since the failure keeps the flag, and equals one that has lost a confirmed record.

**`interrupted_first_save_of_previous_release_is_refused`.** Format version 1 has no such flag, so its interrupted first save looked like lost commit records. A temporary shard or commit record whose name the
only checkpoint of its attempt lacks proves the interruption. A recovery now truncates that file instead of deleting it, and the survey reads it. `test_starts_after_an_interrupted_first_save` fails without
the fix. A kill after the last node has published its shards and before the first creates `commit.tmp` leaves the same files as a loss of the commit records, so that is still refused.
