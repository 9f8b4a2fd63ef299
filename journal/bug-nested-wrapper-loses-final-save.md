# A nested wrapper with an exit trap loses the final save (open)

**Found by** a model tester (`nested_wrapper_with_exit_trap_loses_final_save`). All releases have it. Earlier saves are not affected.

**Cause** (by reading). For an `EXIT` trap, bash catches the signal only to die of it. The outer script then exits with status 143, and `RankSignals::defer_exit` awaits the program only for a wrapper that a signal has killed.

**Fix to try.** Also defer an exit with 128 plus the signal while the program lives. It was not tried.

**Test.** Expected to fail: `test_a_nested_wrapper_with_an_exit_trap_leaves_time_to_save`.
