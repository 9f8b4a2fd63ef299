# Collectives overran the copy of a short section

Found at 24d291d by a model tester of the clients: `fortran/collective_overruns_short_section_without_error`.

**Cause.** The check compared one block's count with the section, and skipped buffers with displacements and packed data.

**Fix.** `SectionBounds` gets the extent that each call accesses. Only noncontiguous sections pay for it. **Test.** `tests/mpi/fortran/section_bounds_test.f90`.

The first version also checked the blocks of `MPI_PROC_NULL` neighbours, which no call accesses. A model reviewer found that:
`neighbor_section_checks_block_of_proc_null`, `test_block_of_a_null_neighbor_may_lie_outside_a_section`.
