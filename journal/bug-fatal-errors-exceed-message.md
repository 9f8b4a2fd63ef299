# The fatal errors of thousands of ranks aborted their agent

Found by a model tester at 24d291d. Case: `fatal_errors_of_many_local_ranks_abort_agent`. The suspicion of an oversized `Status` after a long failure text has the same cause.

A node's result had one text per rank, and exceeded the mesh's 1 MiB. The node now merges equal texts, and keeps at most 256 KiB of distinct ones. Beyond that,
the printed number of distinct errors is too low.

Test: `RankFailure.TheFatalErrorsOfANodeFitOneMessage`.
