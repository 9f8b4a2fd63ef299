# A discard deleted a run in a directory that it had not named

**Found.** By model testers, at 24d291d. A resume on a reused scratch directory restored another run and deleted the only copy of
the right one. A discard in a shared archive did the same to a running job's D.

**Cause.** Attempt records pass on the ids of discarded series for ever, and the plan applied the lists of D and A to both
directories.

**Fix.** A discard counts only in the directory that records it, so the other series is a conflict. A discarding job writes its
pending discards to A at its start; they count once D's record of the same series shows them applied. A copy fails if A has
discarded its series, and a job that could not read A at its start passes no foreign discard on to it. A last version per
discarded id was rejected: it changes the format, and still deletes a run that saves no more.

**A backup over its discard.** It looked like the remains of that discard, and the next job deleted it, in A as in D. Each node directory and the archive now list in `removed-ID` the
discarded series whose deletion is durable there. A listed series with a commit record was put back: a new job refuses the conflict, a running one leaves it, and the listing shows it. An old disk
returns without the list, so its remains are still deleted. Never deleting remains was rejected, because spares would keep every discarded run. A discard of an earlier release gets its list from
the next job. The list costs three syncs per directory and series that has discards. `test_backup_that_is_copied_over_its_discard_is_not_deleted` fails without the fix.

**No fix is possible** for a backup that arrives before the list, as a model tester showed after a discard of an earlier release. Those releases ignore a failed deletion, which leaves the same files, and that resume must continue.

**Tests.** `tests/integration/test_archive_ownership.py`, and `ReusedDirectorySimulation`.

**Cases.** `resume_on_reused_scratch_takes_other_run_and_deletes_archive`,
`discard_in_shared_archive_deletes_running_jobs_checkpoints`, `backup_restored_after_discard_is_deleted`.

**Cost.** An old D beside an A that has discarded its run is refused, and must be replaced by an empty directory.
