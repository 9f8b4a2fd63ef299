# An early abort reported innocent ranks as killed

**Found by** 84 gathers and scatters with mismatched counts, two of which printed `rank 3 failed: killed by signal 9` above the mismatch. It had nothing to do with them:
`MPI_Abort` right after `MPI_Init`, as after a bad input file, gave such a line for most nodes, in 6 of 6 jobs with 64 ranks. b15c303 prints them too.

**Cause.** The abort cancelled the start. The agent killed the rank that was just being started at once, 100 ms before the others, and then published that exit to them as a failure.

**Fix.** While the abort's timer runs, that rank ends with the others. After an interrupt it is still killed at once, since it has missed the signal.

**Test.** `test_abort_during_the_start_names_no_failed_rank`, which fails without the fix.
