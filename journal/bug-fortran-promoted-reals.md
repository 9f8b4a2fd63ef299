# Promoted reals went unnoticed (partly open)

Found by model testers at 24d291d. Tests: `test_default_datatype_for_a_promoted_array_...` and `test_include_file_does_not_compile_...` in `tests/integration/test_fortran_descriptors.py`.

- `fortran/known_k14_promoted_real_wrong_sum` (K14). `MPI_Pack_external` and `MPI_Unpack_external` now pass descriptors under promotion, since native
  ones allow a string argument (`mpif.h` declares it `CHARACTER`, because gfortran 14 passes no length for `TYPE(*)`). Promoted code calls adapters of its own, blocking and nonblocking, which do not exempt assumed-size arrays. That refuses `MPI_REAL` for `REAL(4)` data
  behind a `REAL buffer(*)`; `MPI_REAL4` works. The case's script looks for the text `MPI_ERR_TYPE`, which a fatal error does not print.
- `fortran/promoted_real8_makes_mpif_wtime_wrong`. `-freal-8-real-N` changes every way of declaring the result of `MPI_WTIME`, so `mpif.h` now does not compile under it. The modules do.

Builds without `mpifort` are checked since `bug-fortran-interface-selection.md`, which has the tests of these two and lists what remains:

- **Assumed-size arrays in `mpi_f08`.** Its procedures must keep their names, so its variant for promoted code declares a common block, and the exemption ends in a process that has that symbol.
  Cost: there, unpromoted code is not exempt either.
- **An element of a `REAL*8` workspace** with `MPI_REAL` worked under f333647. `mpif.h` and `mpi` accept scalars again unless the code is promoted.
  Cost: a mismatch of a scalar goes unnoticed there, as in the blocking calls.
