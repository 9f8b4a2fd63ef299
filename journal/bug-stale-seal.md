# An archive stayed sealed although the run went on

**Found.** By model testers, at 24d291d. After D was lost, `--resume` took an older step in silence.

**Cause.** D did not name the sealed archive: the write failed on a full disk, or a refused resume had already committed the
fetched checkpoint. A recorded archive that was not mounted counted as empty.

**Fix.** The seal is a step of its own after D has recorded it, on at least half of the nodes; that record and the job's finish
may use the space reserve. A resume records the sealed archive before its first commit record. A recorded archive that is missing
is refused, unless the named one has the seal. Naming the archive in every attempt record was rejected: a job whose archive never
worked could then not resume without an override. Still open: with an override, a job continues although it cannot reach the seal.
If D is then lost, no disk knows of that job, so only refusing the override could help.

**Tests.** `tests/integration/test_archive_ownership.py` and `tests/fault/test_storage_space.py`.

**Cases.** `full_disk_at_job_end_leaves_stale_archive_sealed`, `refused_resume_from_read_only_archive_leaves_stale_seal`,
`known_k9_unmounted_archive_keeps_stale_seal`.

**Cost.** Two more rounds at the job's end. After a sealed archive is deleted, the first resume needs `--allow-older-checkpoint`.
