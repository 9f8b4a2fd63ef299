# A deadlock error did not name the collective mismatch that caused it

**Found by.** Known since the shared-memory stage (K52).

**Symptom.** `MPI_Barrier` against `MPI_Ialltoallv` on one node gave `deadlock: rank 0 -> rank 1 -> rank 0`, and the second rank's line
showed only `MPI_Wait`.

**Cause.** One call waits in shared memory and the other for a message, so neither meets the other's signature.

**Fix.** A wait report has the numbers and ids of the rank's latest 8 incomplete calls. If two consecutive ranks of a cycle have different
ids for one number, the error names both calls. That covers any two algorithms and leaves the message path alone. The ranks do wait for
each other, so the class stays `MPIX_ERR_DEADLOCK`.

**Test.** `test_a_mismatch_in_the_shared_memory_stage_is_named`, which was an expected failure before.

**Cost.** About 100 B per pending call in a report.
