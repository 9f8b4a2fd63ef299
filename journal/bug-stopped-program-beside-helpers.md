# A stopped program was not reported beside other processes of its wrapper

**Found by** a model tester; 24d291d has it too. Case: `stopped_rank_in_ksh_pipeline_never_reported`.

**Cause.** Outside `MPI_Init` and `MPI_Finalize`, all sleeping processes of a wrapper had to be connected to the stopped one by pipes on their standard streams.
ksh93 uses socket pairs, a process substitution uses another descriptor, and a background process has no connection.

**Fix.** A rank also counts as stopped if all of its outermost processes that have the library in `/proc/PID/maps` are stopped.

**Test.** The last two cases of `test_a_stopped_program_in_a_pipeline_is_named` fail without the fix.

**Cost.** A wrapper that keeps a process with the library stopped for the failure timeout, while no other such process runs, now fails its rank.
