# A shared library exports the targets of --wrap (open)

**Found by** a model tester (`shared-library-exports-wrap-symbols`): YAXT's test of its exported symbols fails. No wrong result was seen, and 4c0c8a6 exports two of the three.

**Cause.** `-u __wrap_free` and its relatives take members of `libmpi_fortran.a` that have default visibility.

**Not fixed.** An object that is linked after such a library takes the symbols from it. If they became hidden, relinking the library alone would leave that object unable to load.

**Test.** Expected to fail: `test_shared_library_exports_no_wrapper_symbol`.
