# Modules with and without promoted reals were ambiguous

Found by a model tester (`mixed-options-make-modules-ambiguous`). A library's module exports `mpi`, a model's module does too under `-fdefault-real-8`,
and a third file uses both: "Name 'mpi_allreduce' is an ambiguous reference". With pkg-config and CMake that compiled at 4c0c8a6.

## Cause
gfortran identifies an entity by its original name and module. The promoted `MPI_Allreduce` was a renamed `mpi_allreduce_promoted_fts`.

## Fix
The promoted variant has the names and modules of the default one, but declares its adapters as module procedures. They get other symbols, such as
`__mpi_MOD_mpi_allreduce`, which the library defines. gfortran keeps the declaration that it reads first, together with its symbol.
`inspect_calls.awk` reads symbols instead of names from the dump to tell the two apart.

If the default declaration wins, `MPI_REAL` for a promoted `REAL` would go unnoticed where it used to be a compile error. So the promoted module has a common block,
which gfortran loads and re-exports whatever `ONLY` and `PRIVATE` say. If the front end's dump has its variable and the file has the value of `MPI_REAL`,
`inspect_promoted_calls.awk` rejects each call of the default variant, unless all its datatypes are other constants or all its buffers are variables no wider than `REAL(4)`.

## Rejected
- Writing the `.mod` files of promoted code from the default variant loses the check in all their users.
- Patched copies of the program's `.mod` files: gfortran reads the working directory before any `-I`.
- An ambiguous constant as the marker. An `ONLY` list hides it (`only-list-hides-mixed-promoted-modules`), and a direct `use mpi` after the unpromoted module skips it.
- Searching the source for `ONLY` lists. It missed lists after continuations (`only-list-scan-misses-interrupted-statement`), in included files and in macros, and refused a valid `REAL(4)`
  (`only-list-refuses-valid-real4-call`). Model testers found these three cases, whose scripts now pass.
- Rejecting such a call without the marker. A file that has only the unpromoted module and selects its datatype at run time compiled with every release.

## Tests
`test_calls_work_with_a_promoted_and_an_unpromoted_module_that_export_mpi` (5 of 8 cases fail without the shared names) and the two tests after it (both fail without them).
With the search of the source in place of the common block, all 6 cases of `test_default_datatype_is_noticed_however_the_promoted_module_is_imported` fail, and both of
`test_default_datatype_compiles_after_an_unpromoted_module_that_exports_mpi`. They pass with gfortran 12.2 and 14.4.

## Cost and what is open
Promoted modules of 4c0c8a6 must be recompiled. A valid call is still refused in such a file if it has a wide buffer, an expression or a derived type, and a datatype that is a variable or
`MPI_REAL` (`tests/known_issues/test_fortran.py`). That now includes a file whose `ONLY` list takes other names from the promoted module, since the dump does not show the lists.
