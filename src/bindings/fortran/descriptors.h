// The array descriptor that gfortran 12 and later pass for TYPE(*), DIMENSION(..). It is declared here so that the
// library builds without a Fortran compiler. No procedure is BIND(C): gfortran's conversion to CFI_cdesc_t gives wrong
// addresses and strides that look valid (journal/bug-fortran-interoperable-descriptors.md).
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace libra::bindings::fortran {

constexpr int kMaxArrayRank = 15;

struct Dimension {
  std::int64_t extent;  // negative for the last dimension of an assumed-size array
  std::int64_t byte_stride;
};

// Only the first `rank` dimensions exist.
struct NativeDescriptor {
  void* base;
  std::ptrdiff_t offset;
  std::size_t element_size;
  int version;
  std::int8_t rank;
  std::int8_t type;
  std::int16_t attribute;
  std::ptrdiff_t span;  // the unit of the strides: see resolve_span
  struct {
    std::ptrdiff_t stride;
    std::ptrdiff_t lower_bound;
    std::ptrdiff_t upper_bound;
  } dimensions[kMaxArrayRank];

  Dimension get_dimension(int index) const {
    const auto& [stride, lower_bound, upper_bound] = dimensions[index];
    const std::ptrdiff_t unit = is_polymorphic() ? span : std::max(span, static_cast<std::ptrdiff_t>(element_size));
    return {upper_bound - lower_bound + 1, stride * unit};
  }

  // Whether the array is a copy that the compiler frees after the call, as for an expression or cells%depth. Such a
  // copy has lower bounds of 0. A variable has lower bounds of 1 however it is declared, unless its size is assumed.
  bool is_temporary() const {
    const auto has_zero_origin = [](const auto& dimension) { return dimension.lower_bound == 0; };
    return rank > 0 && std::all_of(dimensions, dimensions + rank, has_zero_origin) &&
           dimensions[rank - 1].upper_bound >= 0;
  }

  // Whether `element_size` is wrong, as it is for CLASS(*).
  bool is_polymorphic() const {
    constexpr int kPointerType = 10;
    return type == kPointerType && rank > 0 && span != static_cast<std::ptrdiff_t>(element_size);
  }
};

// Returns the size of a REAL element or of each part of a COMPLEX one, and 0 for other types.
inline std::size_t get_real_size(const NativeDescriptor& array) {
  constexpr int kRealType = 3, kComplexType = 4;
  return array.type == kRealType ? array.element_size : array.type == kComplexType ? array.element_size / 2 : 0;
}

// The result is negative for an assumed-size array.
[[gnu::noinline]] inline std::int64_t count_bytes(const NativeDescriptor& array) {
  auto byte_count = static_cast<std::int64_t>(array.element_size);
  for (int index = 0; index < array.rank; ++index) byte_count *= array.get_dimension(index).extent;
  return byte_count;
}

// An empty or assumed-size array counts as contiguous.
[[gnu::noinline]] inline bool has_dense_layout(const NativeDescriptor& array, std::int64_t element_size) {
  bool has_gaps = false;
  std::int64_t dense_stride = element_size;
  for (int index = 0; index < array.rank; ++index) {
    const auto [extent, byte_stride] = array.get_dimension(index);
    if (extent <= 0) return true;
    has_gaps |= extent > 1 && byte_stride != dense_stride;
    dense_stride *= extent;
  }
  return !has_gaps;
}

// has_dense_layout with a shortcut for scalars and vectors.
[[gnu::always_inline]] inline bool is_contiguous(const NativeDescriptor& array) {
  if (array.rank == 0) return true;
  const bool is_dense_vector =
      array.rank == 1 && array.get_dimension(0).byte_stride == static_cast<std::int64_t>(array.element_size);
  return is_dense_vector || has_dense_layout(array, array.element_size);
}

}  // namespace libra::bindings::fortran
