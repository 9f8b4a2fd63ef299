# The linker omitted a Fortran profiling library

Found by a model tester at a4f439c (`pointer-buffer-drops-profiling-library`); 4c0c8a6 was right for that program.
A file that passed a pointer to `MPI_Bcast` never reached the `MPI_Bcast` of a static or as-needed library, without a message.

## Cause
The call refers to an adapter, `mpi_bcast_fts_`, and only Libra refers to `mpi_bcast_`. The linker takes a library only for a symbol that is undefined so far.
The same held for all nonblocking and promoted calls. With gfortran 14, `.set` also removed the reference to `mpi_bcast_f08ts_` from a file that passes a section of an allocatable array.

## Fix
`f951.sh` appends `.globl` to the assembly for each symbol that the file reaches only through Libra, which makes it undefined in the object.
A symbol cannot be both undefined and an alias, so the script now replaces the name in the assembly, outside strings, instead of using `.set`.

## Tests
`test_call_with_a_descriptor_reaches_a_profiling_library` (all 8 cases fail without the fix) and, with gfortran 14.4,
`test_section_of_an_allocatable_array_reaches_a_profiling_library_of_mpi_f08` (fails without it).

## Link-time optimization
Under `-flto` the linker reads the compiler's own symbol table and ignores both edits, so gfortran 14's undefined span was refused too. The script now compiles a file that needs an edit again with `-fno-lto`.
The `-flto` cases of the first test and, with gfortran 14.4, of `test_section_of_a_reshape_result_works_whatever_the_stack_held` were expected failures before.
Cost: one more compilation, and no inlining into or out of such a file. The effect on run time was not measured.

A model tester found that such an object no longer entered a shared library if only the link had `-fPIC` (`lto-object-without-fpic-no-longer-links-into-library`).
The script now adds `-fPIC -fno-semantic-interposition` unless the file has `-fPIC` or `-fpic`. `test_object_for_link_time_optimization_needs_no_pic_option_to_enter_a_shared_library` fails without that.

## Open
A library that also replaces a call without a buffer, such as `MPI_Init`, in the same object is always linked.
A model tester found that `--wrap=mpi_bcast_` misses a call through an adapter, which 4c0c8a6 did not use for a pointer. Its test is in `tests/known_issues/test_fortran.py`.
