# Two jobs resumed from one seal and mixed their shards

**Found.** By model testers, at 24d291d. A duplicate submission overwrote a shard of the other job's sealed checkpoint.

**Cause.** Removing a seal succeeded for both jobs, which then had the same generation.

**Fix.** The seal is renamed, which succeeds once, and a job is refused if the archive has changed since it read it. Before each
copy and commit, node 0 checks that no other job has decided in this or a later generation. An exclusive `mkdir` was rejected
because a full archive must lose its seal too.

**Tests.** `tests/integration/test_archive_ownership.py`.

**Cases.** `duplicate_resume_overwrites_shards_of_sealed_archive`.

**Cost.** One more round and up to three more scans of the archive's records per copy, on node 0's archive thread.
