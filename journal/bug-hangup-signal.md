# A closed terminal removed the grace period, and nohup did not protect the job

**Found by** a model tester of the launcher, at 24d291d.

**Cause.** A closing terminal sends SIGHUP twice, and the second killed the ranks. Children got the default action for SIGHUP under `nohup`.

**Fix.** A later SIGHUP is ignored. Children inherit an ignored SIGHUP. Other ignored signals are still reset: a shell ignores SIGINT for every background job, and its ranks must still end when `mpiexec` forwards one.

**Tests.** `test_the_second_hangup_of_a_closed_terminal_leaves_the_grace_period`, `test_nohup_protects_the_ranks_and_the_sessions`.

**Cases.** `closed_terminal_removes_grace_period`, `known_k61_ignored_signal_reset`.

**Cost.** None.
