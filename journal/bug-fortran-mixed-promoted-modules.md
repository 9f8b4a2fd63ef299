# Modules with and without promoted reals were ambiguous

Found by a model tester (`mixed-options-make-modules-ambiguous`). A library's module exports `mpi`, a model's module does too under `-fdefault-real-8`,
and a third file uses both: "Name 'mpi_allreduce' is an ambiguous reference". With pkg-config and CMake that compiled at 4c0c8a6.

## Cause
gfortran identifies an entity by its original name and module. The promoted `MPI_Allreduce` was a renamed `mpi_allreduce_promoted_fts`.

## Fix
The promoted variant has the names and modules of the default one, but declares its adapters as module procedures. They get other symbols, such as
`__mpi_MOD_mpi_allreduce`, which the library defines. gfortran keeps the declaration that it reads first, together with its symbol.
`inspect_calls.awk` reads symbols instead of names from the dump to tell the two apart.

If the default declaration wins, `MPI_REAL` for a promoted `REAL` would go unnoticed where it used to be a compile error. So one constant stays
ambiguous, and `f951.sh` rejects a promoted file in which it is, if the file has the value of `MPI_REAL` and a call of the default variant.
A direct `use mpi` after the unpromoted module does not make it ambiguous, since gfortran skips the names that it has from that module. That scope has the checks of the unpromoted module alone.

## Rejected
- Writing the `.mod` files of promoted code from the default variant loses the check in all their users.
- Patched copies of the program's `.mod` files: gfortran reads the working directory before any `-I`.

## Tests
`test_calls_work_with_a_promoted_and_an_unpromoted_module_that_export_mpi` (5 of 8 cases fail without the fix) and the two tests after it (both fail without it).

## Cost and what is open
Promoted modules of 4c0c8a6 must be recompiled. `MPI_REAL` for a `REAL(4)` is still refused in that order of `USE` statements (`tests/known_issues/test_fortran.py`).

A model tester showed that an `ONLY` list hid the constant (`only-list-hides-mixed-promoted-modules`). The script now also rejects the default declaration beside the promoted constant.
With the list on the promoted module, the dump shows nothing of that module, and `MPI_REAL` gave wrong sums where `mpifort` used to give a compile error. The default declaration is therefore also rejected
if an `ONLY` list of the source file names the call; a list in an included file is not seen. The second case of `test_default_datatype_does_not_compile_if_an_only_list_hides_a_variant` fails without that.
These rejections also refuse a valid `REAL(4)` in a promoted file that takes the call from an unpromoted module through such a list, which 4c0c8a6 compiled (`only-list-refuses-valid-real4-call`).

A model tester showed that the search missed a list after a continuation, a fixed-form comment or a preprocessor line (`only-list-scan-misses-interrupted-statement`), and proposed the fix.
`test_an_only_list_is_noticed_on_a_continuation_line` fails without it. A list in an included file still gives wrong sums, where 4c0c8a6's `mpifort` gave a compile error: `test_default_datatype_is_noticed_before_an_included_only_list`.
The search also refuses a valid `REAL(4)` if the list is in another scope, or if free form is indented by five spaces after a list.
