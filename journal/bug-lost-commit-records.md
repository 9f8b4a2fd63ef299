# Lost commit records passed for an interrupted save

Found by model testers of saves and of restarts; the second case is K6.

**Cases:** `missing_commit_record_resumes_older_silently`, `known_k6_start_deletes_shards_without_commit_records`.

**Cause.** Only a damaged record counted as lost, and only `--resume-or-start` looked for shards without records.

**Fix.** Each node writes the empty file `confirmed` when a save is confirmed. That file, the base of a void range and `finished_version` each prove a
confirmation; the last two also cover older directories. A start without an option checks for incomplete checkpoints too.

That file also shows when a job that had only old and empty disks has voided a confirmed checkpoint (seed 6992 of the job simulation). The next resume then
refuses instead of deleting it.

**Tried.** Counting the base and `finished_version` even if the checkpoint's whole directory is gone failed `test_names_the_missing_ranks_instead_of_falling_back`:
deleting it on every node is the way back that f333647 documents, so it still is one.

**Tests.** The first two and the last of `tests/fault/test_resume_choice.py`.

**Cost.** One file creation without a sync per node and save.
