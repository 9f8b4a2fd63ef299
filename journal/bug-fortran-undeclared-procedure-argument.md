# MPI_ISEND as an actual argument without EXTERNAL

Found by a model that reviewed changed tests: 54b5457 had added `EXTERNAL MPI_Isend` to `test_nonblocking_procedure_as_an_actual_argument_works`.
Without that statement the program was a compile error at 4c0c8a6, and now compiled and crashed.

**Cause.** A generic name cannot be an actual argument, so `f951.sh` fell back to the plain `mpif.h`. There the name is an implicitly typed variable, whose address was called.

**Fix.** If gfortran's error names a `GENERIC` procedure, the script first tries a plain `mpif.h` that declares the nonblocking procedures `EXTERNAL`.
A program that has the statement itself fails with that one and gets the plain file, as before.

**Test.** The same test has both forms again, and one under `IMPLICIT NONE`. Four of its eight cases fail without the fix.
