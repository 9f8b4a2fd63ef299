# Sections, kinds and ignored buffers in Fortran

## Problem
Three things gave wrong data or a crash without a message: a noncontiguous section in a nonblocking call of `mpi` or `mpif.h`
(the compiler frees its copy on return), `MPI_REAL` for a promoted `REAL`, and in `mpi_f08` an unallocated array that the call
should ignore, whose undefined descriptor looked like a section and was copied.

## Ignored buffers
Testing for a null base address is not enough: an undefined pointer has any address. The generator now derives from the API
table whether the call accesses each array on this rank, and tests that before it reads the layout.

## Sections
The nonblocking calls go to a `BIND(C)` adapter that takes descriptors and calls the old symbol, so profilers still see them.
That adds about 75 instructions to a call. The blocking calls keep their interfaces: they are right already, and gfortran 12
rejects `TYPE(*)` assumed-size and crashes on `CLASS(t)` actual arguments for an assumed-rank dummy.

For `mpif.h`:
- **Shared abstract interfaces** with `PROCEDURE(...)` were short, but gfortran 12 passed a descriptor only in the first call of a
  scope, and a bare address in the second.
- **Generic interfaces** around short specific names need no continuation line, but warn in every scope that uses two modules
  which include `mpif.h`.
- **Chosen: specific interfaces,** in one file for 72 columns and one for 132. The same warnings remain where a file has two such
  scopes. An inclusion takes 30 ms instead of 10. `-std=f2008` rejects the interfaces, so only `mpifort`, which sees the options,
  selects these files. The library cannot recognize the compiler's temporary at run time.
  [One file for all source forms](fortran-include-file.md) has since replaced the two, and is the default without `mpifort` too.

A probe showed that gfortran 12 passes a wrong element size for `CLASS(*)` arrays, and for a scalar in a `BIND(C)` call the
address of its container. `mpi_f08` had trusted both.

## Kinds
- **Let `MPI_REAL` follow `KIND(0.0)` in `mpif.h`.** Programs that pass `MPI_REAL` for `REAL(4)` under `-fdefault-real-8`, as the
  manual told them to, would overrun their buffers. Not built.
- **Substitute `MPI_REAL8` at run time.** The same for programs that double the count. Not built.
- **Chosen: an error** if the descriptor's reals are wider than the datatype's. Under promotion `mpifort` selects bindings in which
  every call passes descriptors. The first program that it caught was one of this project's tests.

## Check
Of 230 builds of MPICH's Fortran tests (`f77` with `mpif.h` and rewritten to `use mpi`, `f90`, `f08`; without I/O, windows and
spawning), 217 pass. The other 13 also fail, or do not build in that harness, with the previous version.
