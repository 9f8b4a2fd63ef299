# An archive stayed sealed although the run went on

**Found.** By model testers, at 24d291d. After D was lost, `--resume` took an older step in silence.

**Cause.** D did not name the sealed archive: the write failed on a full disk, or a refused resume had already committed the
fetched checkpoint. A recorded archive that was not mounted counted as empty.

**Fix.** The seal is a step of its own after D has recorded it, on at least half of the nodes; that record and the job's finish
may use the space reserve. A resume records the sealed archive before its first commit record. A recorded archive that is missing
is refused, unless the named one has the seal. Naming the archive in every attempt record was rejected: a job whose archive never
worked could then not resume without an override.

**After an override.** D forgot the missing archive, so its seal stayed although it was mounted again. The attempt records now pass it on, and each resume without `--archive-dir` tries to
unseal it, at the cost of one round. One that stalls or fails then gets a warning and is forgotten, or it would delay every resume. A job that names another archive does not try, since a hung call would block
its archive thread. `test_archive_that_is_mounted_again_loses_its_stale_seal` fails without this.

**No fix is possible** if D is lost before a job can reach the archive. Nothing can be written to A meanwhile, so the last resume sees an empty D and the same bytes in A as if the job in between had never run,
which is the ordinary resume from a sealed archive. Only refusing the override would help. An unmounted archive looks like a deleted one, so that would make the intact checkpoint in D unusable for good after A is deleted.

**Tests.** `tests/integration/test_archive_ownership.py` and `tests/fault/test_storage_space.py`.

**Cases.** `full_disk_at_job_end_leaves_stale_archive_sealed`, `refused_resume_from_read_only_archive_leaves_stale_seal`,
`known_k9_unmounted_archive_keeps_stale_seal`.

**Cost.** Two more rounds at the job's end. After a sealed archive is deleted, the first resume needs `--allow-older-checkpoint`.
