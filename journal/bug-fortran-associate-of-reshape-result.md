# An ASSOCIATE name of a RESHAPE result is refused with gfortran 14 (open)

Found by a model tester (`associate-of-reshape-result-is-refused`); the three releases ran that program. After `field = reshape(...)`, a blocking call
of `mpi` or `mpif.h` on `column => field(:, 2)` is `MPI_ERR_BUFFER` at `-O0`, if the stack held a small integer.

**Cause.** gfortran 14 leaves the array's span undefined. Since 54b5457 a file with an `ASSOCIATE` name or a pointer as a buffer passes descriptors, and the span of those is read.

**Not fixed.** At run time the descriptor equals that of `column => cells%depth`, for which ignoring the span or passing an address gives wrong data in silence.
`inspect_calls.awk` could recognize a plain section of an allocatable array as the selector. That was not built: it is one more pattern whose mistake would be
silent, and it leaves the file that also passes a pointer to the same procedure.

Test: `test_associate_name_of_a_reshape_result_works` in `tests/known_issues/test_fortran.py`.
