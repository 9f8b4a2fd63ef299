# Fortran entry points and array sections

## Problem
Three bindings of about 500 functions each must add only nanoseconds to a call, keep every promise of the C library, and
support noncontiguous sections in nonblocking calls. The C library must build without a Fortran compiler.

## Where the entry points are
- **Fortran wrappers over `BIND(C)` interfaces** are portable between compilers, but add a layer to each call and make the
  library depend on libgfortran. Not built.
- **A separate library over the public C ABI** cannot implement the attribute rules between the languages, or attach a
  copy to a request. Not built.
- **Chosen: C++ entry points inside `libmpi_abi`,** with modules that hold only interfaces. The price is that the calling
  convention and the array descriptors are gfortran's.

## Cost
Instructions that Fortran adds to one `MPI_Irecv`, one `MPI_Isend` and one `MPI_Waitall` on a duplicated communicator
(callgrind; the three C calls take 2,283):

| Version | `mpi` | `mpi_f08` |
|---|---|---|
| handle lookups through `MPI_Comm_fromint`'s code, general contiguity loop, a vector of sections | 356 | 548 |
| inline lookups; in `mpi_f08` also a shortcut for ranks 0 and 1 and a null pointer for "no sections" | 282 | 351 |

The first column is the gain of the inline lookups by themselves. What remains is mostly saving and reloading arguments.

## Sections
- **A derived datatype for the section** needs no copy, but is right only if the call's count and datatype tile the
  section. It cannot serve a gather, or a reduction with two different sections. Not built.
- **Chosen: a contiguous copy,** which is how the standard defines the result. A task wraps the request, so the copy
  survives `MPI_Request_free`, and deadlock reports still see the operation.
  A send or receive that does tile its section has since got the datatype: see [the sweep](wide-sweep.md).
- Writing the whole copy back would undo the program's changes to elements beyond the count, and another receive into the
  same section. Only bytes that differ from a second copy are written, which costs two more passes.

## Descriptors: two wrong guesses
- With the standard's procedure names, which are not `BIND(C)`, gfortran 12 passes `cells%depth` as a temporary that it
  frees on return, so `MPI_Irecv` would write to freed memory. Calls that keep the address are therefore `BIND(C)`. The
  others keep the standard's names, so that a profiling layer in Fortran can replace them.
- The first version ignored the native descriptor's `span`, on the assumption that only a pointer dummy argument gets one
  that differs from the element size. A probe of 35 kinds of actual argument showed that a pointer dummy argument that is
  passed on keeps its span, which gave wrong elements, and that the span was valid in all 35.

## Mismatched argument types in `mpif.h`
Interfaces in `mpif.h` would silence gfortran, but would reject other things that old programs do, such as a scalar for an
array of one request. `mpifort` passes `-fallow-argument-mismatch` instead.
