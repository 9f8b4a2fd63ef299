# MPI_IN_PLACE in libraries that are loaded with dlopen

## Problem
The special arguments are variables of a common block, and the library compared addresses with its own definition. A shared
library gets its own copy of a common block, and the loader unifies the copies only within one lookup scope. A model that Python
loaded after a C extension therefore summed the variable `MPI_IN_PLACE`, which is 0, and had statuses written over its data.

## Options
- **Promote `libmpi_abi` to the global scope.** It does nothing for `-Bsymbolic`, version scripts or a library loaded earlier, and
  changes how the program's other symbols resolve. Not built.
- **A magic value in the variables.** `mpif.h` cannot initialize them, and the test would read buffers that a call must ignore.
- **A constructor that registers each copy.** It needs a new link, so existing binaries would stay wrong. Not built.
- **Chosen, in two parts.**
  1. The definition is in `.data`. GNU ld merges a common symbol with a shared library's `.bss` definition into a new copy, but
     resolves it to an initialized one. New links thus have no copy, under any version script. An ELF note has since replaced this part (`bug-fortran-private-mpi-dependency.md`).
  2. For old binaries and other linkers, the library finds the object that contains the address, and that object's copy by its
     dynamic symbol, or else in the file's symbol table. The result is cached until any object is unloaded.

A copy that is both hidden and stripped has no name left. An argument in such an object is an error if it has the constant's
alignment and lies in 88 zero bytes of `.bss`. `MPI_BOTTOM` is excluded from that test, since every aligned static receive buffer
would match; its misuse adds two addresses, which normally faults.

## Cost
Instructions for one `MPI_Irecv`, `MPI_Isend` and `MPI_Waitall` to the own rank (callgrind), with the checks of
[buffers](fortran-buffer-checks.md) included:

| Version | `mpi` | `mpi_f08` |
|---|---|---|
| before | 1,770 | 1,837 |
| `_dl_find_object` for every buffer | 2,156 | 2,075 |
| only for a derived datatype, or an address with the alignment of `MPI_IN_PLACE` | 2,034 | 1,962 |

A cache of pages that are not in any object would be cheaper, but is wrong once `dlopen` reuses freed addresses.
