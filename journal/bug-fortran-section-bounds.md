# Collectives overran the copy of a short section

Found at 24d291d by a model tester of the clients: `fortran/collective_overruns_short_section_without_error`.

**Cause.** The check compared one block's count with the section, and skipped buffers with displacements and packed data.

**Fix.** `SectionBounds` gets the extent that each call accesses. Only noncontiguous sections pay for it. **Test.** `tests/mpi/fortran/section_bounds_test.f90`.
