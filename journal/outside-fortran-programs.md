# Outside Fortran programs

All were built with Libra's wrappers and gfortran 12.2, outside the repository, with unchanged sources.

## MPICH's test suite
Every entry of the test lists of `test/mpi/f77`, `f90` (with the tests that its `f77tof90` derives) and `f08`, except the
directories `io`, `rma` and `spawn`, which are outside the mission. Tests with several ranks ran on one node and on two
virtual nodes, with the same result.

| Directory | Run | Pass | Excluded |
|---|---|---|---|
| `f77` | 65 | 64 | `allctypesf` |
| `f90` | 77 | 74 | `allctypesf90`, `attrlangf90`, `fandcattrf90` |
| `f08` | 94 | 91 | `allctypesf08`, `attrlangf08`, `fandcattrf08` |

- `allctypes*` report only that `MPI_LB` and `MPI_UB` are missing. MPI-3 removed them, and the standard ABI has no values
  for them.
- `attrlang*` and `fandcattr*` need window attributes. All four pass when they are linked with stand-ins for the window
  calls, so their communicator and datatype parts pass. With Libra's windows, all four pass unchanged.

## Models and benchmarks

| Program | Layout | Result |
|---|---|---|
| MITgcm `tutorial_barotropic_gyre` | 4 ranks, 2 virtual nodes | `testreport` passes: 13 digits of `cg2d_init_res` |
| MITgcm `tutorial_baroclinic_gyre` (15 levels) | 4 ranks, 2 virtual nodes | passes: 16 digits |
| MITgcm `global_ocean.90x40x15` and its runs `dwnslp` and `idemix` | 5 ranks, 2 virtual nodes | pass: 16, 16 and 12 digits |
| ROMS upwelling, 2 x 2 tiles | 4 ranks, 2 virtual nodes | the data of all four NetCDF files equal those under MPICH 5.0.2, at full precision |
| NAS 3.4 BT, CG, EP, FT, IS, LU, MG and SP, class A | 4 ranks, on 1 and on 2 nodes | 16 of 16 verify |
| NAS 3.4 DT, class S, graphs BH, WH and SH | 5, 5 and 12 ranks, on 1 and on 2 nodes | 6 of 6 verify |

In the barotropic gyre the mean velocities get 0 digits, because after the first step they are rounding errors of zero
(about 1e-21). NAS needs `-fallow-invalid-boz` with gfortran 12, for its random number generator.

Rebuilt from source, the two MITgcm tutorials and ROMS gave the same results at 387a98d, and NAS and MPICH's tests at f1c0259.

## Repeat at 3c9001d, after the tuning of transports and collectives

All were rebuilt. Across nodes each ran with `--network direct` and with `--network agent`.

- MPICH's tests: the same 229 of 236 pass, on one node and across nodes.
- MITgcm: the two tutorials pass with 13 and 16 digits, on 4 ranks over 2 virtual nodes.
- NAS 3.4.2: 33 of 33 runs verify (the eleven cases above, on one node and in both network modes).

Not repeated: ROMS and MITgcm's `global_ocean.90x40x15`.

## Repeat at 8138309

All were rebuilt, and each ran on one node and across virtual nodes with `--network direct` and with `--network agent`.

- ROMS upwelling, 4 ranks, 288 of its 1,440 steps: the data of all four NetCDF files equal those under MPICH 5.0.2, at full precision.
- MITgcm: `tutorial_barotropic_gyre` matches 13 digits of `cg2d_init_res`, and `global_ocean.90x40x15`, `dwnslp` and `idemix` match
  16, 16 and 12. The monitor output is identical in the three layouts.
- NAS 3.4, class W and DT class S: 33 of 33 runs verify.
- MPICH's tests: 230 of 237 pass. The failures are the seven named above.

The same binaries gave the same results with the library of 7698cd7.

## Repeat at 9bfdf82

Only MPICH's tests (63a898ed69, `--enable-strictmpi`, `-O2`) were rebuilt, without MPICH's own `-mpi-fortran` and `-lmpifort`, and with `-fcray-pointer` for `allocmem*`.
230 of 237 pass on one node and on two or three virtual nodes in both network modes. The failures are the seven named above.

## Faults that they found

| Found by | Fault | Test |
|---|---|---|
| every `f77` test | one line of `mpif.h` started in column 1, which fixed form rejects | `include_file_test.f` |
| `hindex1f`, `get_elem_u` | they call the removed `MPI_Type_hindexed` and `MPI_Type_extent`; both were added, with the three removed `MPI_Errhandler_` calls | `include_file_test.f` |
