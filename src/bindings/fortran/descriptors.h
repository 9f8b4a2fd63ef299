// The two array descriptors that gfortran 12 and later pass for TYPE(*), DIMENSION(..). They are declared here so that
// the library builds without a Fortran compiler.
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

// What a procedure without BIND(C) gets. Only the first `rank` dimensions exist.
struct NativeDescriptor {
  void* base;
  std::ptrdiff_t offset;
  std::size_t element_size;
  int version;
  std::int8_t rank;
  std::int8_t type;
  std::int16_t attribute;
  std::ptrdiff_t span;  // the unit of the strides: above element_size for a pointer to components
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

  // Whether `element_size` is wrong, as it is for CLASS(*).
  bool is_polymorphic() const {
    constexpr int kPointerType = 10;
    return type == kPointerType && rank > 0 && span != static_cast<std::ptrdiff_t>(element_size);
  }
};

// What a BIND(C) procedure gets: CFI_cdesc_t.
struct InteroperableDescriptor {
  void* base;
  std::size_t element_size;
  int version;
  std::int8_t rank;
  std::int8_t attribute;
  std::int16_t type;
  struct {
    std::ptrdiff_t lower_bound;
    std::ptrdiff_t extent;
    std::ptrdiff_t byte_stride;
  } dimensions[kMaxArrayRank];

  Dimension get_dimension(int index) const { return {dimensions[index].extent, dimensions[index].byte_stride}; }

  // Whether `element_size` is wrong, as it is for CLASS(*). So is then the `base` of a scalar.
  bool is_polymorphic() const { return type < 0; }
};

// Returns the size of a REAL element or of each part of a COMPLEX one, and 0 for other types.
template <typename Descriptor>
std::size_t get_real_size(const Descriptor& array) {
  constexpr int kCategoryMask = 0xff, kReal = 3, kComplex = 4;
  const int category = array.type & kCategoryMask;
  return category == kReal ? array.element_size : category == kComplex ? array.element_size / 2 : 0;
}

// The result is negative for an assumed-size array.
template <typename Descriptor>
[[gnu::noinline]] std::int64_t count_bytes(const Descriptor& array) {
  auto byte_count = static_cast<std::int64_t>(array.element_size);
  for (int index = 0; index < array.rank; ++index) byte_count *= array.get_dimension(index).extent;
  return byte_count;
}

// An empty or assumed-size array counts as contiguous.
template <typename Descriptor>
[[gnu::noinline]] bool has_dense_layout(const Descriptor& array, std::int64_t element_size) {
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
template <typename Descriptor>
[[gnu::always_inline]] inline bool is_contiguous(const Descriptor& array) {
  if (array.rank == 0) return true;
  const bool is_dense_vector =
      array.rank == 1 && array.get_dimension(0).byte_stride == static_cast<std::int64_t>(array.element_size);
  return is_dense_vector || has_dense_layout(array, array.element_size);
}

}  // namespace libra::bindings::fortran
