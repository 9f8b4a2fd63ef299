# A save hung after one rank had restored instead of saving

**Found by** a model tester of storage, at 24d291d.

**Cause.** The agent rejected the later submissions of the rank whose barrier had failed, but their barriers still completed. The other rank then waited for the agent alone, which the deadlock detector does not see.

**Fix.** After a failed barrier a rank fails every save locally, so the others wait in their barrier and get a deadlock error. The staging buffer of the abandoned submission is no longer overwritten either.

**Test.** `test_every_save_fails_after_one_rank_has_restored_instead`.

**Case.** `save_against_restore_mismatch_hangs_later_save`.

**Cost.** None for a correct program.
