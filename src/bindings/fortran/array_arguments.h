// Checks of an array argument that come before any use of its layout.
#pragma once

#include <algorithm>

#include "bindings/fortran/descriptors.h"
#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {

// An array that the call does not access may be unallocated, and its bounds and strides are then undefined. This makes
// `scalar` stand for it, with the same address.
template <typename Descriptor>
[[gnu::always_inline]] inline const Descriptor* ignore_layout(const Descriptor& array, Descriptor& scalar) {
  scalar.base = array.base;
  scalar.element_size = 0;
  scalar.rank = 0;
  scalar.type = 0;
  return &scalar;
}

[[noreturn, gnu::cold]] void throw_polymorphic_buffer(const char* parameter);
std::int64_t get_datatype_extent(int datatype);

// Accepts a polymorphic array only if it is contiguous with the extent of `datatype` as its element size. `datatype`
// is null if the array has none.
template <typename Descriptor>
[[gnu::cold]] const Descriptor* resolve_polymorphic_array(const Descriptor& array, Descriptor& scalar,
                                                          const char* parameter, const int* datatype) {
  if (array.rank == 0 || datatype == nullptr || !has_dense_layout(array, get_datatype_extent(*datatype))) {
    throw_polymorphic_buffer(parameter);
  }
  return ignore_layout(array, scalar);
}

// Returns the address of the first element.
template <typename Descriptor>
void* get_location(const Descriptor& array, const char* parameter) {
  if (array.is_polymorphic() && array.rank == 0) throw_polymorphic_buffer(parameter);
  return array.base;
}

template <typename Count>
bool has_elements(const Count* counts, int block_count) {
  return std::any_of(counts, counts + block_count, [](Count count) { return count != 0; });
}

[[noreturn, gnu::cold]] void throw_real_size_mismatch(const char* parameter, std::size_t real_size, int datatype);

// Returns the size of the real numbers of a datatype that is named after a default kind, and otherwise SIZE_MAX.
inline std::size_t get_default_real_size(int datatype) {
  switch (static_cast<unsigned>(datatype) - kTypeHandleBase) {
    case static_cast<unsigned>(TypeId::kReal):
    case static_cast<unsigned>(TypeId::kComplex):
    case static_cast<unsigned>(TypeId::kTwoReal):
      return 4;
    case static_cast<unsigned>(TypeId::kDoublePrecision):
    case static_cast<unsigned>(TypeId::kDoubleComplex):
    case static_cast<unsigned>(TypeId::kTwoDoublePrecision):
      return 8;
    default:
      return SIZE_MAX;
  }
}

// Throws if the real numbers of `array` are wider than those of `datatype`, as with MPI_REAL under -fdefault-real-8.
// An assumed-size array is exempt, because old programs declare one with an arbitrary type for buffers of all types.
template <typename Descriptor>
[[gnu::always_inline]] inline void check_real_size(const Descriptor& array, const char* parameter,
                                                   const int* datatype) {
  const std::size_t real_size = get_real_size(array);
  if (real_size > 4 && real_size > get_default_real_size(*datatype) && count_bytes(array) > 0) [[unlikely]] {
    throw_real_size_mismatch(parameter, real_size, *datatype);
  }
}

}  // namespace libra::bindings::fortran
