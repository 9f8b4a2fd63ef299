# No single Fortran interface compiled every valid call and passed every buffer correctly

Found by model testers at 24d291d and 4c0c8a6. Cases: `fortran/mpif_rejects_type_with_bound_procedure`, `fortran/known_k14_promoted_real_wrong_sum`,
and the rest of `fortran/known_k13_plain_mpif_section_wrong_data`.

## Cause
With descriptors, gfortran rejects valid buffers, and version 14 passes an undefined span. With addresses, it passes temporaries and wrong elements
that the library cannot see. Only `mpifort` saw the compiler's options, and nothing saw how a call was translated.

## Fix
Libra's compile options include `-B`, so gfortran runs `src/wrappers/f951.sh` for each source file. It reads the compiler's tree dump with `inspect_calls.awk`.

| The file | The script |
|---|---|
| has promoted reals, an old `-std` or `-fwhole-program` | does what only `mpifort` did |
| does not compile | tries fewer descriptors. Not if a call lacks arguments, or a promoted file has the value of `MPI_REAL`, `MPI_COMPLEX` or `MPI_2REAL` |
| passes a temporary by address to a nonblocking call | is a compile error; a copy that depends on contiguity is checked at run time. This covers calls without any interface too |
| passes an `ASSOCIATE` name, a pointer or a `CLASS(*)` array by address to a blocking call | compiles it again with descriptors in all calls, and keeps the first `.mod` files. If that has no effect, a stride in the name's first dimension is a compile error |
| passes `%VAL` in place of a descriptor | compiles it again with addresses, if no nonblocking call then gets a copy |
| passes no pointer to a procedure, but copies a span | replaces its symbol in the assembly, so that the calls reach an entry point that resets the span |

CMake's FindMPI keeps only `-f`, `-D` and `-I` words and then splits them at semicolons, so `mpifort -showme:compile` prints a CMake list if its parent is CMake.
The script adds the other options (`bug-fortran-build-system-options.md`). The error text for a promoted `REAL` now names `MPI_ERR_TYPE`, which the K14 script looks for.

## Tried
- **`CLASS(*), DIMENSION(..)`** accepts bound procedures. In a probe of 38 buffer forms, gfortran 12.2 passed the whole cells for `cells%depth` and the complex numbers for
  `z%im`, and gave temporaries lower bounds of 1; 12.2 and 14.4 both left the span of derived types undefined and ignored `%VAL`.
- **`CLASS(*), POINTER, INTENT(IN)`**, to tell pointers from other arrays in a generic interface, accepted none of the 38.

## Tests
`tests/integration/test_fortran_interface_selection.py`, with gfortran 12.2 and 14.4. With 14.4 and 4c0c8a6, all fail except the two that guard against hidden errors and the optimized `RESHAPE` ones.
Three older tests required a compile error or a refusal where the program now works; they require the result, and the refusals remain tested with hand-written options.

A model tester of the first version found these faults, whose tests are in the same file and fail without the fixes:
- `-u _gfortran_internal_unpack` broke the link of a C target. Only `mpifort` passes it now, and Libra unpacks for other programs with a static libgfortran, element by element.
- The older `-u` options left undefined symbols in a shared library from which `--as-needed` dropped libgfortran. The link options now have `--no-as-needed`, so later libraries are kept even if unused.
- The stride of an allocatable array's row went unnoticed. Such a name is now refused without descriptors even if the array has one row.
- The second compilation rewrote unchanged `.mod` files. It now writes them elsewhere, unless the file has `%VAL` or takes the bindings from its own module.
- A source on stdin, or with an expanded `#include "mpif.h"` as under CMake with Ninja, got no variant. The script keeps the input, and restores the inclusion from the line markers.

## Cost
- A scope that gets `mpi` from a promoted and an unpromoted module stopped compiling with pkg-config or CMake; see `bug-fortran-mixed-promoted-modules.md`.
- Each compilation runs a shell script and writes a dump. 116 builds of MPICH's Fortran tests took 78 s instead of 71 s, with the same results, and a file of 1,500 array procedures at `-O0` 15.4-17.2 s instead of 12.7-14.9 s.
  A file of rows 2 to 5 is compiled two to four times.
- An array expression in a nonblocking call without an interface no longer compiles. It used to work while the message was sent at once.
- A strided section in a nonblocking call is a run-time error in a file that needs the fallback, and in the users of a module of that file that exports the bindings.
- A promoted file that needs the fallback and uses `MPI_REAL` for `REAL(4)` no longer compiles with pkg-config or CMake; `MPI_REAL4` does.

## Open
Each has a test in `tests/known_issues/test_fortran.py`.

**No fix is possible** without refusing valid programs:
- Hand-written `-I` and `-l`. With `use mpi`, a promoted `REAL` gives the same object code as a `REAL(8)` workspace that holds 4-byte numbers. A copy of a section is the same call as one on a variable.
  A stripped private `MPI_IN_PLACE` is the same as a zeroed variable.
- A nonblocking receive into `cells%depth` or `model%halo`: the library gets only the copy's address. The interfaces that avoid the copy, `BIND(C)` and `CLASS(*)`, pass wrong bytes for other forms.
- `modes(2:3)%im` with `mpi_f08` and gfortran 12: the compiler crashes for `TYPE(*)` and passes other numbers for `CLASS(*)`.

**Tried.** The selection cannot replace interfaces that come from the program's own compiled modules, nor give a call one that it lacks (for an old `-std`, see `bug-fortran-old-standard-descriptors.md`). There, an `ASSOCIATE` name with gaps
and a pointer to components still give wrong elements, as they do for any procedure; whether they are contiguous is known only at run time. `MPI_REAL` for a promoted `REAL` goes unnoticed there too. For the same reason two compiled modules
that export `mpif.h` stay ambiguous. `%VAL` is still told by its contents in `mpi_f08` and beside sections. The replaced symbol applies to all calls of a procedure in a file.
