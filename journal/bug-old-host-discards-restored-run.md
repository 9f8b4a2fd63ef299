# A host with an old discard deleted a restored run

Found by a model tester; 24d291d and 4c0c8a6 have it too. **Case:** `one_host_with_old_discard_deletes_restored_run`.

**Symptom.** After a mistaken discard, a backup was restored on other hosts and continued. A later job with one of the first hosts started from step 0 and deleted the run.

**Cause.** A discard names only a series, so the continued run looked like the remains on hosts that had missed the discard.

**Fix.** The nodes keep the time of each discard in `discard-times`, and pass it on with the ids. A series whose last save is later is not deleted, and the resume is refused as a conflict.
The archive has the file too: a model tester of the fix showed that a resume from it passed on the ids alone (`test_a_discard_keeps_its_time_through_the_archive`, which fails without that).
Times are in seconds, and a save in the second of the discard counts as earlier. The tester's script does both within one second, so it passes only with a pause between them.

**Rejected.** Generations do not order the two, since a backup continues from a low one. An optional last field of the attempt record was built first; it broke the format test's bound on decoded sizes.

**No fix is possible** for a restored run that has only been copied, or for a discard of an earlier release: the disks are those of hosts that have missed the discard, whose remains must be deleted.
A restored run that has been resumed without a save could be told apart by the time of that attempt, which is not recorded. `test_an_old_decision_does_not_delete_a_restored_backup` shows it.

**Test.** The three discard cases of `test_an_old_host_does_not_delete_a_run_that_has_continued_elsewhere` fail without the fix.

**Cost.** One synced file per node directory of a series with discards. Remains are a conflict if the clock of their last save was ahead by more than the time until the discard.
