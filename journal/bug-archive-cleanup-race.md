# A job deleted the first archived checkpoint of a concurrent job

A model tester suspected it from reading; the test reproduces it with two jobs and a stalled file system call.

**Symptom.** Two jobs started on one empty archive, which the manual advises against. Both ended with status 0, and the archive had nothing of one of them.

**Cause.** A job deletes other runs that have no commit record. The other job could commit and seal between that scan and the deletion, or seal a directory that had just been deleted.

**Fix.** The directory is renamed first, so that no commit can arrive, and gets its name back if it has one. The next copy completes an interrupted removal. After its seal a job checks that the checkpoint is still there.
Where the rename fails, as on some full file systems, the directory is checked again in place, which only shortens the window.

**Rejected.** With the suffix `.tmp`, a model tester showed that a run which the operator had moved to that name came back (`test_run_that_is_moved_to_a_temporary_name_stays_there`). A marker file that announces the deletion needs space on an archive that may be full, and a stale one would fail a live job's copies.

**Tests.** `test_cleanup_keeps_a_checkpoint_that_another_job_commits_meanwhile` and `test_seal_of_a_checkpoint_that_another_job_has_deleted_fails`. Both fail without the fix.

**Cost.** One listing per copy and two opens per seal. A job still deletes the other's copy in progress, which then fails with an error.
