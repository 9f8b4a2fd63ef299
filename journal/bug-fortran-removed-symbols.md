# A Fortran binary of an earlier release died at its first nonblocking call

Found by a model reviewer: `old_fortran_binary_dies_at_first_nonblocking_call`.

**Cause.** The `BIND(C)` entry points of f333647 and 24d291d are gone under the same soname, and the loader binds lazily.

**Fix.** `MPI_Init` fails if a loaded object imports such a symbol that no object defines, and says to rebuild. Binaries without such imports run as before.

**Rejected.** Keeping the symbols: their descriptors are those that gave wrong data (`bug-fortran-interoperable-descriptors.md`).

**Test.** `test_binary_that_imports_a_removed_symbol_is_refused_at_its_start`.

**Cost.** `MPI_Init` searches the dynamic string tables in memory; not measured.

A library that was loaded later still died in the loader. The old names, except those for profiling, now exist and end the job with the same request for a rebuild
(`test_library_with_a_removed_symbol_is_refused_when_it_is_loaded_after_initialization`, which fails at 4c0c8a6).
Cost: such a library now also loads with `RTLD_NOW`, and an old object file links; they are refused at the call and in `MPI_Init`.

A later model tester found that a weak reference, as a profiling layer may have, refused a fresh C program (`weak_reference_refuses_c_program`). Weak symbols no longer count.
Test: `test_weak_reference_to_a_removed_symbol_is_accepted`.
