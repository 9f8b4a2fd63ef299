# Status 1 for a last copy that had succeeded

Found by a model tester, in 2 of 581 faults at a job's end.

**Symptom.** An agent was killed during the last copy. The job printed `cannot copy the last checkpoint` and ended with status 1, but the next `--resume-or-start` refused "a job that has finished".

**Cause.** Node 0 writes the seal and the mark of a finished job, and the nodes learn that in one more round. If a node dies in between, the round never ends, and the others took its timeout for a failed copy.
The first guess, that one node marks the checkpoint directory too early, covers only a part of that window.

**Fix.** After the timeout each node reads the archive. The copy has succeeded if that has the seal of this attempt and, after a success of the ranks, the mark.

**Rejected.** Writing the mark after the round leaves status 0 without it, so `--resume-or-start` could continue a finished job from the archive.

**Limit.** If the only node dies between the mark and its message to the launcher, no node is left to read the archive. The status is then not 0, and the refusal is true: the job has finished.

**Test.** `test_the_status_agrees_with_the_archive_if_node_0_is_killed_at_the_seal`, whose case with the mark fails without the fix.

**Cost.** After that timeout only: one scan of the archive per node, for at most 2 s.
