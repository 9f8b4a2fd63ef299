#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "datatype/datatype.h"

namespace libra {

// A type map as the standard defines it, with one entry per basic element.
struct ReferenceType {
  struct Element {
    std::int64_t displacement;
    std::int64_t size;
  };
  struct Bounds {
    std::int64_t lower = 0;
    std::int64_t upper = 0;
  };

  std::vector<Element> elements;
  std::optional<Bounds> markers;
  std::optional<Bounds> implicit_bounds;
  std::int64_t alignment = 1;

  // Appends `count` instances of `type`, one extent apart.
  void append(const ReferenceType& type, std::int64_t count, std::int64_t displacement);

  Bounds get_bounds() const { return markers.value_or(implicit_bounds.value_or(Bounds{})); }
  std::int64_t get_extent() const { return get_bounds().upper - get_bounds().lower; }
  Bounds get_true_bounds() const;

  // The displacement of each byte of the packed stream of `count` instances.
  std::vector<std::int64_t> list_byte_displacements(std::int64_t count) const;
};

// One datatype in both representations.
struct GeneratedType {
  Ref<const Datatype> actual;
  ReferenceType expected;
};

// Draws a datatype of up to `max_depth` nested constructors inside a RapidCheck property.
GeneratedType draw_type(int max_depth);

}  // namespace libra
