# A host with an old discard deleted a restored run

Found by a model tester; 24d291d and 4c0c8a6 have it too. **Case:** `one_host_with_old_discard_deletes_restored_run`.

**Symptom.** After a mistaken discard, a backup was restored on other hosts and continued. A later job with one of the first hosts started from step 0 and deleted the run.

**Cause.** A discard names only a series, so the continued run looked like the remains on hosts that had missed the discard.

**Fix.** The nodes keep the time of each discard in `discard-times`, and pass it on with the ids. A series whose last save is later is not deleted, and the resume is refused as a conflict.
The archive has the file too: a model tester of the fix showed that a resume from it passed on the ids alone (`test_a_discard_keeps_its_time_through_the_archive`, which fails without that).
The time of a save is in seconds, so one in the second of the discard counts as earlier, unless its attempt began later.

**Rejected.** Generations do not order the two, since a backup continues from a low one. An optional last field of the attempt record was built first; it broke the format test's bound on decoded sizes.

**No fix is possible** for a restored run that has only been copied, or for a discard of an earlier release: the disks are those of hosts that have missed the discard, whose remains must be deleted.
`test_an_old_discard_does_not_delete_a_backup_that_was_only_copied` shows the first, in which the deleted checkpoints are exactly the discarded ones.

**A resume without a save** was still deleted. Each decision now records node 0's time, and a series with a decision after its discard is a conflict too. These times and those of the discards are in nanoseconds.
The case `discard` of `test_an_old_decision_does_not_delete_a_restored_backup` fails without that, and `test_a_decision_covers_an_earlier_resume_on_a_disk_that_missed_it` checks the opposite order.
Format 3 was unreleased, so it got the fields; the attempt records of its fixture got 16 zero bytes and a new checksum.

**Test.** The three discard cases of `test_an_old_host_does_not_delete_a_run_that_has_continued_elsewhere` fail without the fix.

**Cost.** One synced file per node directory of a series with discards. Remains are a conflict if the clock of their last save or resume was ahead by more than the time until the discard.
