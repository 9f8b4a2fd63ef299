# A script could not run a program with large static thread-local storage

**Found by** the project's records (K33) and a model tester, at 24d291d.

**Cause.** For a script `mpiexec` selects its library with `LD_AUDIT`, under which glibc sizes static TLS before it loads the libraries.

**Fix.** The audit library adds up the TLS of the initial libraries. Above the tunable's value it raises that, and executes the program again before any constructor has run.

**Rejected.** `LD_LIBRARY_PATH` alone would let a `DT_RPATH` select another MPI in silence. `LD_PRELOAD` would load the library into every shell. A larger fixed tunable only moves the limit.

**Test.** `tests/integration/test_static_tls.py` fails without the fix. **Case.** `known_k33_script_with_static_tls_library_fails`.

**Cost.** Further `execve` calls for such a program. The first version [doubled the size](bug-second-execution-doubles-tls.md).

**Open, not tried.** Initial-exec storage that is aligned to more than 64 bytes still fails, at any size (`script_cannot_run_program_with_aligned_tls`, from a model tester). glibc has no tunable for the alignment.
Expected to fail: `test_a_script_can_run_a_program_with_aligned_static_tls`.
