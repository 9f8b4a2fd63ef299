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
If it has the main program, libgfortran accepts the input and formats of Fortran 2018. A file with a feature that Fortran 2018 deleted stays as before.

A model tester showed that `compiler_options()` and `__TIME__` made the dumps differ (`old-standard-comparison-fails-on-build-strings`), so the comparison now ignores strings.
The tester also saw wrong elements beside a deleted `DO` form, which has a test in `tests/known_issues`, and with gfortran 14 beside the constructor of a finalizable type, which has none.
