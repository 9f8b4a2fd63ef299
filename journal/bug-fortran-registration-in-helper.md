# An optimized Fortran program resumed with stale values

Found at 24d291d by a model tester of the clients: `fortran/registration_in_helper_resumes_with_stale_values`.

**Cause.** gfortran tells the optimizer that the address of an argument without `TARGET` does not escape. If the program's own procedure registers its
argument, the caller propagates constants across `MPIX_Checkpoint_restore` and removes stores before a save.

**Fix.** `mpifort`, its `-showme:compile` and `libra-fortran.pc` pass `-fno-tree-pta`, the only analysis that uses this fact. A build that
writes `-I` and `-l` by hand does not get it.

**Rejected.** A `POINTER, INTENT(IN)` dummy argument would make a missing `TARGET` a compile error, in every program that follows the manual of either release.

**Test.** `test_variable_that_another_file_registers_is_saved_and_restored`.

**Cost.** A 7-point stencil on four arrays of 32^3 (gfortran 12.2, three alternating runs, seconds):

| | default | `-fno-tree-pta` | and `vect-max-version-for-alias-checks=100`, as shipped |
|---|---|---|---|
| `-O2` | 0.60-0.68 | 0.58-0.74 | not measured |
| `-O3` | 0.32-0.35 | 0.59 | 0.43-0.47 |

`-ftree-pta` restores the analysis for a file of kernels.

CMake's FindMPI dropped the `--param` option (`cmake_drops_vectorization_parameter`) until `bug-fortran-interface-selection.md`.
