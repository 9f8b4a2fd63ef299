# A script cannot run a program with large static thread-local storage (open)

**Found by** the project's records (K33) and a model tester, at 24d291d.

**Cause.** For a script `mpiexec` selects its library with `LD_AUDIT`, under which glibc sizes static TLS before it loads the libraries.

**Not fixed.** `LD_LIBRARY_PATH` alone would let a `DT_RPATH` select another MPI in silence, which is worse. `LD_PRELOAD` would load the library into every shell. A larger tunable only moves the limit. None was built.

**Test.** Expected to fail: `test_a_script_can_run_a_program_with_large_static_tls`. **Case.** `known_k33_script_with_static_tls_library_fails`.
