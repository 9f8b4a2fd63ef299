#include "bindings/fortran/staged_section.h"

#include <cstring>
#include <span>
#include <type_traits>

namespace libra::bindings::fortran {
namespace {

// Returns the offset after the last element. Size is a std::size_t, or a constant that lets the compiler inline memcpy.
template <typename Size, typename Visitor>
std::size_t visit_dimensions(std::span<const Dimension> dimensions, std::byte* base, std::size_t offset, Size size,
                             const Visitor& visit) {
  const auto [extent, byte_stride] = dimensions.back();
  for (std::int64_t index = 0; index < extent; ++index) {
    std::byte* address = base + index * byte_stride;
    if (dimensions.size() > 1) {
      offset = visit_dimensions(dimensions.first(dimensions.size() - 1), address, offset, size, visit);
    } else {
      visit(address, offset, size);
      offset += size;
    }
  }
  return offset;
}

}  // namespace

template <typename Visitor>
void StagedSection::visit_elements(const Visitor& visit) const {
  const auto visit_with = [&](auto size) { visit_dimensions(dimensions_, base_, 0, size, visit); };
  if (element_size_ == 4) return visit_with(std::integral_constant<std::size_t, 4>());
  if (element_size_ == 8) return visit_with(std::integral_constant<std::size_t, 8>());
  visit_with(element_size_);
}

void StagedSection::read_elements() {
  visit_elements([copy = copy_.data()](const std::byte* element, std::size_t offset, auto size) {
    std::memcpy(copy + offset, element, size);
  });
  if (is_output_) original_ = copy_;
}

void StagedSection::write_back() const {
  if (!is_output_) return;
  visit_elements([copy = copy_.data(), original = original_.data()](std::byte* element, std::size_t offset, auto size) {
    if (std::memcmp(copy + offset, original + offset, size) == 0) return;
    if (std::memcmp(element, original + offset, size) == 0) {
      std::memcpy(element, copy + offset, size);
      return;
    }
    for (std::size_t index = 0; index < size; ++index) {
      if (copy[offset + index] != original[offset + index]) element[index] = copy[offset + index];
    }
  });
}

}  // namespace libra::bindings::fortran
