// Checks of an array argument that come before any use of its layout.
#pragma once

#include <algorithm>

#include "bindings/fortran/descriptor_validation.h"
#include "bindings/fortran/handles.h"

// A common block of the module mpi_f08 for promoted reals, whose procedures keep the standard's names.
extern "C" [[gnu::weak, gnu::visibility("default")]] int mpix_promoted_reals_;

namespace libra::bindings::fortran {

// Makes `storage` a scalar at `address`. That also stands for an array that the call does not access, which may be
// unallocated and then has undefined bounds and strides.
[[gnu::always_inline]] inline const NativeDescriptor* describe_address(void* address, NativeDescriptor& storage) {
  storage.base = address;
  storage.element_size = 0;
  storage.rank = 0;
  storage.type = 0;
  return &storage;
}

// For %VAL(address), and for a call through an implicit interface, `argument` is the buffer itself.
[[gnu::always_inline]] inline const NativeDescriptor* read_descriptor(const NativeDescriptor* argument,
                                                                      NativeDescriptor& storage) {
  return is_descriptor(argument) ? argument : describe_address(const_cast<NativeDescriptor*>(argument), storage);
}

// Accepts a polymorphic array only if it is contiguous with the extent of `datatype` as its element size.
[[gnu::cold]] void check_polymorphic_array(const NativeDescriptor& array, const char* parameter, const int* datatype);

// For a blocking call that passes an address in other files: a polymorphic array without gaps suits every datatype.
inline const NativeDescriptor* accept_dense_polymorphic(const NativeDescriptor& array, NativeDescriptor& storage) {
  return array.is_polymorphic() && has_dense_layout(array, array.span) ? describe_address(array.base, storage) : &array;
}

// Returns a descriptor whose strides are right: `array` or `storage`. `datatype` is null if the array has none.
[[gnu::always_inline]] inline const NativeDescriptor* resolve_layout(const NativeDescriptor& array,
                                                                     NativeDescriptor& storage, const char* parameter,
                                                                     const int* datatype) {
  if (array.is_polymorphic()) [[unlikely]] {
    check_polymorphic_array(array, parameter, datatype);
    return describe_address(array.base, storage);
  }
  const bool has_wide_span = array.rank > 0 && array.span > static_cast<std::ptrdiff_t>(array.element_size);
  return has_wide_span ? resolve_span(array, storage, parameter) : &array;
}

// For a descriptor that the caller has built for this call, of an array that is no pointer; see src/wrappers/f951.sh.
inline void reset_span(const NativeDescriptor* array) {
  if (array->rank == 0 || array->is_polymorphic()) return;
  const_cast<NativeDescriptor*>(array)->span = static_cast<std::ptrdiff_t>(array->element_size);
}

[[noreturn, gnu::cold]] void throw_temporary_buffer(const char* parameter);

// For an array whose address outlives the call.
[[gnu::always_inline]] inline void reject_temporary(const NativeDescriptor& array, const char* parameter) {
  if (array.is_temporary()) throw_temporary_buffer(parameter);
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

inline bool has_promoted_f08_code() { return &mpix_promoted_reals_ != nullptr; }

// The buffers whose real kind is checked. Old programs keep data of all types in an assumed-size array or after an
// element of a workspace, so only code with promoted reals has kAll. kKnownShape is kKnownSize without the scalars.
enum class RealCheck { kNone, kKnownShape, kKnownSize, kAll };

// Throws if the real numbers of `array` are wider than those of `datatype`, as with MPI_REAL under -fdefault-real-8.
[[gnu::always_inline]] inline void check_real_size(const NativeDescriptor& array, const char* parameter,
                                                   const int* datatype, RealCheck check) {
  const std::size_t real_size = get_real_size(array);
  if (real_size <= 4 || real_size <= get_default_real_size(*datatype)) [[likely]] {
    return;
  }
  if (check == RealCheck::kNone || (check == RealCheck::kKnownShape && array.rank == 0)) return;
  if (check == RealCheck::kAll || count_bytes(array) > 0) throw_real_size_mismatch(parameter, real_size, *datatype);
}

}  // namespace libra::bindings::fortran
