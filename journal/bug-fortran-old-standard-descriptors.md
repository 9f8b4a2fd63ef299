# mpif.h passed wrong elements in silence under -std=f2008

A known issue for blocking calls; a model tester showed it for nonblocking ones too. An `ASSOCIATE` name with gaps and another procedure's
pointer to components transferred other elements, and `MPI_REAL` for a promoted `REAL` went unnoticed.

## Cause
Assumed rank is Fortran 2018, so the second compilation with descriptors failed, and the first one's code was kept.

## Fix
The first compilation has checked the file against its own standard, so the second gets `-std=f2018`. That must not change the program:
an external function `rank` would become the intrinsic. So the script first requires the same tree dump under both standards.

## Tests
The three `..._under_an_old_standard` tests fail without the fix. `test_file_with_an_associate_name_keeps_the_meaning_of_its_old_standard` covers the comparison.
Two tests of the compile error for a strided name used `-std=f2008`, where the program now works; they and the known issue use a call without an interface instead.

## Cost
Such a file is compiled up to two more times, and gets the refusals of calls with descriptors, as under the default standard.
If it has the main program, libgfortran accepts the input and formats of Fortran 2018.

A model tester showed that `compiler_options()` and `__TIME__` made the dumps differ (`old-standard-comparison-fails-on-build-strings`), so the comparison now ignores strings.

## Files that differ in Fortran 2018
The tester also saw wrong elements beside a deleted `DO` form, and with gfortran 14 beside the constructor of a finalizable type.

The script now tries `-std=gnu` too, which has both the deleted features and assumed rank. If that changes the code as well, `inspect_selectors.awk` makes each `ASSOCIATE` name
a compile error whose contiguity does not follow from its selector. That refuses a name that is contiguous only at run time, such as one of an assumed-shape array, in those files.

`test_associate_name_with_gaps_is_transferred_beside_a_deleted_feature`, the five noncontiguous cases of `test_only_a_contiguous_associate_name_compiles_in_a_file_that_needs_its_old_standard` and,
with gfortran 14.4, `test_associate_name_with_gaps_is_noticed_beside_the_constructor_of_a_finalizable_type` fail without the fix.

**Tried.** No standard of gfortran 14.4 has both assumed rank and that finalization: `f2018`, `gnu` and `legacy` all omit it, with or without `-w`. Omitting it in silence would change a valid program.
A pointer to components and `MPI_REAL` for a promoted `REAL` stay unnoticed in such a file, as in any call without descriptors: whether they are wrong is known only at run time.

## Regressions of that fix
A model tester found both; 4c0c8a6 has neither.

- `old-standard-comparison-ignores-code-after-a-string`: the comparison dropped the rest of a line after a string, so `-std=gnu` could replace the program's `RAND` with the intrinsic.
  It now drops only the literals and the integer arguments of that line, which include the lengths. `test_function_call_after_a_string_keeps_the_meaning_of_its_old_standard` fails without the fix.
- `contiguous-associate-name-refused-beside-finalizable-variable`: a column of a `CONTIGUOUS` dummy argument was refused. That attribute now proves the first stride,
  and the cases `matrix` and `matrix(:, level)` of the test of selectors fail without the fix. With gfortran 14, default initialization of a finalizable object also makes a file differ.
