# A pointer component transferred other elements at -O2

Found by a model tester (`pointer-component-escapes-selection-when-optimized`); the releases have it too. With `mpif.h`, `MPI_Bcast(field%values, ...)` for
`field%values => cells%depth` overwrote other components, with status 0. At `-O0` it was the documented `MPI_ERR_BUFFER`.

**Cause.** An optimizing gfortran packs a pointer component inline, and ignores its span as libgfortran does. `inspect_calls.awk` looked only at the calls of libgfortran, so the file got no descriptors.

**Fix.** It applies the same test to the source of an inline copy, so a file gets the same interfaces at each optimization level.

**Test.** `test_pointer_component_that_points_to_components_is_an_error_in_optimized_code`; both cases fail without the fix.
