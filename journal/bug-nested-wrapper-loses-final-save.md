# A nested wrapper with an exit trap lost the final save

**Found by** a model tester (`nested_wrapper_with_exit_trap_loses_final_save`). All releases have it. Earlier saves are not affected.

**Cause.** For an `EXIT` trap, bash catches the signal only to die of it. The outer script then exits, and `RankSignals::defer_exit` awaited the program only for a wrapper that a signal had killed.

**Fix.** It also awaits a running program after an exit with 128 plus a job's signal, and after any exit during an interrupt or after a user signal (`nested_wrapper_exit_0_at_sigusr1_restarts_job`, from a model tester), since the outer script may end with another command.
That does not apply to a program in a PID namespace: the pid of one that has ended can be that of another rank's program there.

**Wrong first version.** It took `is_terminating` for the interrupt, and the `exit 0` case lost its save in 2 of about 45 loaded runs. By reading, a node can learn the interrupt from another node before the launcher's request sets that flag.

**A regression** (`deferred_wrapper_exit_0_hides_program_failure`, from a model tester): after SIGUSR1 the wrapper's 0 hid the program's later failure. Such an exit now counts as 128 plus the signal, as if the signal had killed the wrapper.

**Test.** The first three cases of `test_a_nested_wrapper_with_an_exit_trap_leaves_time_to_save` fail without the fix. The fourth is the tester's case.

**Cost.** If one wrapper exits with such a status while its program runs, and the job got no signal, the failure is reported 2 s later.
