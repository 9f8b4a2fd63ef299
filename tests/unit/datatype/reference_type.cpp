#include "unit/datatype/reference_type.h"

#include <algorithm>

namespace libra {
namespace {

using Bounds = ReferenceType::Bounds;

void include_bounds(std::optional<Bounds>& bounds, const std::optional<Bounds>& part, std::int64_t displacement) {
  if (!part) return;
  const Bounds shifted{part->lower + displacement, part->upper + displacement};
  bounds = bounds ? Bounds{std::min(bounds->lower, shifted.lower), std::max(bounds->upper, shifted.upper)} : shifted;
}

}  // namespace

void ReferenceType::append(const ReferenceType& type, std::int64_t count, std::int64_t displacement) {
  for (std::int64_t index = 0; index < count; ++index, displacement += type.get_extent()) {
    include_bounds(markers, type.markers, displacement);
    if (type.elements.empty()) continue;
    include_bounds(implicit_bounds, type.get_bounds(), displacement);
    alignment = std::max(alignment, type.alignment);
    for (const Element& element : type.elements)
      elements.push_back({element.displacement + displacement, element.size});
  }
}

Bounds ReferenceType::get_true_bounds() const {
  std::optional<Bounds> bounds;
  for (const Element& element : elements) include_bounds(bounds, Bounds{0, element.size}, element.displacement);
  return bounds.value_or(Bounds{});
}

std::vector<std::int64_t> ReferenceType::list_byte_displacements(std::int64_t count) const {
  ReferenceType all;
  all.append(*this, count, 0);
  std::vector<std::int64_t> displacements;
  for (const Element& element : all.elements) {
    for (std::int64_t offset = 0; offset < element.size; ++offset)
      displacements.push_back(element.displacement + offset);
  }
  return displacements;
}

}  // namespace libra
