# Sending a strided section of a PARAMETER array crashed (open for mpif.h)

Found by a model tester; all releases have it, with gfortran 12 but not 14.

**Cause.** gfortran packs the section, and without `INTENT(IN)` unpacks it into read-only memory after the call.

**Fix.** The module `mpi` declares the input buffers of blocking calls `INTENT(IN)`, as its adapters and `mpi_f08` do.
Nonblocking calls without descriptors keep no intent, since the unpacking is how the library notices a request on a copy.

**Test.** `test_module_sends_a_strided_section_of_a_constant` fails without the fix.

**Open.** The blocking calls of `mpif.h` have no interface, so that they accept all that they did (`tests/known_issues/test_fortran.py`).
