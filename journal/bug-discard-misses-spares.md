# A discard missed a run that only spares held

Found by a model tester of the storage fixes. **Case:** `discard_misses_run_that_only_a_spare_holds`. After two reorders of the hosts, `--resume` silently took the discarded run.

**Cause.** Only resuming agents read their disks before they joined, so no record named that run as discarded.

**Fix.** Discarding agents report the ids of their runs, and the job adds them to its pending discards. The resume in the first order is then refused as a conflict.
A conflict between D and an archive now also says which run was discarded.

**Rejected.** Sending a resume's full evidence would make the holders of the discarded run the nodes, and apply a resume's refusals to a discard.

**Tests.** `test_a_discard_covers_a_run_that_only_a_spare_holds` and `test_a_conflict_names_the_run_that_was_discarded` in `tests/fault/test_storage_history.py`.

**Cost.** A discarding job reads its records before it joins, and waits for a missing spare for half of `--join-timeout` instead of 5 s. A spare that is still absent keeps its run.

**Open.** A model tester counts that conflict as a refused valid resume (`present_spare_keeps_discarded_run_and_blocks_resume`). A spare writes nothing at a discard, so its disk looks like that of an unrelated job's host, whose run must not be deleted.
A fix would have spares record discards, and was not built. Expected to fail: `test_a_former_spare_may_be_the_node_after_a_discard`; a fix would also change the refusal that the first test above expects.
