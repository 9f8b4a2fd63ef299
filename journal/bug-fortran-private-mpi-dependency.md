# A program did not link to a library with a private MPI dependency

Found by a model tester (`private-mpi-dependency-does-not-link`), also with ECMWF's fiat. 24d291d and 4c0c8a6 have it; f333647 does not.
A program that only used a module of a shared library got "undefined reference to symbol 'mpi_special_arguments_' ... DSO missing from command line".

## Cause
gfortran emits the common blocks of every module that a file uses. Libra defined the block in `.data`, so that GNU ld resolves it instead of making a copy,
and GNU ld refuses to resolve a symbol to an indirect dependency.

## Fix
The definition is in `.bss` again, so each object has a copy, which the library finds by its symbol. For a copy that is hidden and stripped, Libra's link options
take `block_note.cpp` from the archive. Its ELF note leads to a pointer to the block, and survives version scripts, `strip`, `--gc-sections` and `-flto`, with GNU ld, gold and lld.
An object without local symbols, as after `strip -x`, now counts as stripped; its hidden copy would otherwise be taken for a buffer.

## Tried
- `.bss` alone refused `MPI_IN_PLACE` in hidden and stripped libraries that CMake or pkg-config link, which worked at 4c0c8a6.
- `-u mpi_special_arguments_` in their options makes GNU ld 2.40 and 2.46 keep a local dynamic symbol. But it takes the first archive member that has the block, needed or not, which broke a valid link.
  With `-fwhole-program` and hand-written compile options, that member also hid the private copy from the guard: the sum was 0. `mpifort` passed this option, and no longer does.
- `--export-dynamic-symbol`, `--defsym`, `EXTERN` and a reference from another object keep no symbol.

## Tests
In `tests/integration/test_fortran_libraries.py`, `test_program_links_without_mpi_to_a_library_whose_module_has_the_constants` and `test_link_takes_no_unneeded_archive_member_that_has_the_constants` fail without the fix.
`test_hidden_and_stripped_copy_is_found_without_the_wrapper` covers the note, and `test_copy_without_local_symbols_is_an_error` covers `strip -x`.
`test_copy_without_any_symbol_is_an_error` now leaves out the note's option, with which that library works.

## Cost
A hidden and stripped library that is linked with hand-written options has `MPI_IN_PLACE` refused with GNU ld too, as it had with other linkers. So has such a program under `-flto -fwhole-program -s`.
C code in another library sees another `MPI_F_STATUS_IGNORE` than a Fortran library that hides the symbol or is loaded in another scope.

## Open
A model tester found two regressions against 4c0c8a6. Both have tests in `tests/known_issues/test_fortran.py`. The fix stays, because the link that it repairs is the more common case.

- `mpicc-linked-hidden-library-refuses-in-place`: `mpicc` and `mpicxx` add no note, so a hidden and stripped library that they link has `MPI_IN_PLACE` refused. With `MPI_BOTTOM`, the tester's rank died of SIGSEGV.
- `static-array-above-2-gib-no-longer-links`: the block now follows the program's `.bss`, out of the range of the small code model. Such a program linked only while its large array was last.
