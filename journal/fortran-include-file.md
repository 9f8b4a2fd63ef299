# One mpif.h with interfaces, and buffers that the optimizer must not cache

## Problem
CMake's `find_package(MPI)` and pkg-config run gfortran itself and got the `mpif.h` without interfaces, so a section in a nonblocking call
gave wrong data. The file with interfaces could not be the default: it existed for 72 and for 132 columns, and only `mpifort` saw which applied.

## Options
- **The 72-column file as the default.** Its `&` in column 73 is a syntax error under `-ffixed-line-length-132`, which many old models use.
- **`BIND(C)` without `NAME=`,** to fit one line. Three procedures still exceed 72 columns, and the label `mpi_isend` is one that profilers
  define with bare addresses. Not built.
- **Chosen: each `SUBROUTINE` statement twice.** `!` in column 6 is a continuation in fixed form and a comment in free form, and a line that
  starts with `C` is the reverse. The free-form copy starts with `COMPLEX Z;`, a harmless declaration in the previous body, and breaks its
  lines before the argument `C` and the `C` of `BIND(C`. A fixed-form line must not end with `;` ("Bad continuation line"). It compiles
  without warnings in free form and at 72, 80, 132 and unlimited columns, so `-ffixed-line-length-80` now gets descriptors too.

## What stops compiling without mpifort
- `-std=f2008` and older reject assumed rank, and an include file cannot test the standard. A comment on the failing line does not help:
  gfortran 12 does not quote lines of a file that it found through `-I`. The remedy is therefore the name of a symbol in the second error.
- `EXTERNAL MPI_ISEND` beside the include file.
- A call in a scope that uses two modules which both export `mpif.h`. With the old file, `MPI_REAL` was already ambiguous there.

## ASYNCHRONOUS is not enough
The porting guide asked for `asynchronous` on registered arrays. Without it, at `-O2`, a program that set a registered variable to 1 and
restored a checkpoint with 5 printed 1. `mpi_f08` had the same fault: a scalar of `MPI_Recv_init` read 0 instead of 3 after `MPI_Waitall`.
gfortran assumes that the address of an argument does not escape unless the dummy argument is `TARGET`, as it already was in `mpi` and
`mpif.h`. Now it is in all bindings. `tests/programs/retained_buffers.f90` has both cases.
