// The linker option --wrap=_gfortran_internal_unpack sends calls here; see src/bindings/fortran/packed_arguments.h.

// Weak, so that a program without Fortran code links with the same options and without libgfortran.
// It can thus be null under -static-libgfortran.
[[gnu::weak]] void unpack_copy(void* array, const void* copy) asm("__real__gfortran_internal_unpack");
void unpack_elements(void* array, const void* copy) asm("mpix_unpack_elements_");
void check_packed_argument(const void* copy) asm("mpix_check_packed_argument_");
[[gnu::visibility("default")]] void wrap_unpack(void* array, const void* copy) asm("__wrap__gfortran_internal_unpack");

void wrap_unpack(void* array, const void* copy) {
  check_packed_argument(copy);
  unpack_copy != nullptr ? unpack_copy(array, copy) : unpack_elements(array, copy);
}
