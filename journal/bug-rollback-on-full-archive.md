# A rollback on a full archive could not be undone

**Found.** By model testers, at 24d291d. The only commit record of the given-up step was gone.

**Cause.** Without space for the attempt record, `remove_seals` deleted the commit records instead.

**Fix.** It renames them to `commit-given-up`, which `--resume-from` and `--extract --step` read for the step that they name.

**Tests.** `tests/integration/test_archive_ownership.py`.

**Cases.** `going_back_on_full_archive_destroys_last_checkpoint`.

**Cost.** One new file name, which earlier releases ignore.
