# Fortran calls with BIND(C) descriptors transferred other bytes

Found at 24d291d by model testers of the clients. Cases, all in `fortran/`: `allocatable_from_pack_or_reshape_sends_wrong_data`,
`component_of_allocatable_array_corrupts_array`, `component_of_class_array_transfers_other_bytes`,
`section_of_component_pointer_transfers_other_bytes`, `character_array_in_select_type_transfers_other_bytes`,
`percent_val_buffer_transfers_address_variable`, `expression_as_send_buffer_with_real8_is_refused`,
`vector_subscript_with_real8_crashes_compiler`, `std_option_with_real8_rejects_module_mpi`, `mpi_isend_as_actual_argument_crashes`,
`mpif_and_module_in_one_file_break_werror`, `macro_breaks_preprocessed_mpif`.

## Cause
The nonblocking calls were `BIND(C)`. gfortran's conversion to `CFI_cdesc_t` multiplies by an undefined `span`, moves the base of an
allocatable array to its component, ignores `%VAL` and folds `(n)` to `n`. The results look valid.

## Fix
Every call passes gfortran's native descriptor, whose faults can be recognized.
- **Temporaries** (`cells%depth`, expressions) have lower bounds of 0. The input of a nonblocking call is copied; any other use that keeps the address is `MPI_ERR_BUFFER`.
- **`%VAL`** passes the buffer in place of the descriptor, so `is_descriptor` checks the header. Data that has the header of a descriptor
  at exactly that address, such as an uninitialized buffer over an old descriptor, would be taken for one.
- **A span above the element size** is a pointer to components or, with gfortran 14, undefined. It is ignored if the elements would lie in
  unmapped memory, or if the array is exactly one block of glibc's heap that is too small for that span. Otherwise it is `MPI_ERR_BUFFER`.
  The second test reads two chunk headers; a pointer to components would pass it only if the program's data imitated both.

The module `mpi` renames the specific procedures. `mpif.h` has a generic name over a short one, so no statement needs a continuation line.

## Tried
- **Trusting the span** under gfortran 12, where it is always defined, and for stack and static arrays. Both compilers compute the base of
  `depths(2:3)` with the element size if `depths` is a pointer dummy argument, and the descriptor equals that of a whole pointer: wrong data.
- **Plain interfaces** by default: a strided section in a nonblocking call is silently wrong.
- **A generic with a plain fallback** for types with bound procedures: gfortran reports the mismatch of the first specific as an error.

## Tests
`tests/integration/test_fortran_descriptors.py`. Its `buffer_forms.F90` fills the stack with eight different words, and had no wrong result with gfortran 12.2 and 14.4,
at `-O0` and `-O2`, in all bindings. Three older tests required what is now refused, and now require the error.

## Cost
- `cells%depth` is refused in nonblocking receives and persistent calls, and a pointer to components from another procedure in every call with descriptors.
- With gfortran 14 at `-O0`, a *section* of a RESHAPE result was refused for 3 of the 8 stale words. A whole array never was, but can be under another `malloc`, or if it has at most 24 bytes.
- Programs must be recompiled: the symbols `mpi_*_cfi_` and `MPI_*_f08ts` are gone.

## Open
`bug-fortran-interface-selection.md` has since fixed most of the last two, and lists what remains.
- `contiguous_array_refused_as_temporary`: gfortran copies every array of a variable that has a pointer to components, for any dummy argument that is not `BIND(C)`. The message names the remedy.
- `associate_row_sends_wrong_elements`: a blocking call of `mpif.h` or `mpi` gets only the first address.
- The undefined span of gfortran 14. The intrinsic gets a copy of the descriptor, so a wrapper cannot set the span, and `-ftrivial-auto-var-init=zero` initializes no Fortran variable.
