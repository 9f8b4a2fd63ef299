#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "datatype/datatype.h"

namespace libra {

// Concatenates type maps. Every constructor of a derived datatype goes through it, so it alone holds the standard's
// rules for bounds, and it alone checks that sizes and displacements fit 64 bits.
//
// If any part has bound markers, the bounds are the extremes of the markers. Otherwise they are the extremes of the
// bounds of the parts that hold data.
class TypeMapBuilder {
 public:
  // Appends `count` instances of `type`, the first at `displacement` and each next one `stride` bytes further.
  void append(const Datatype& type, std::int64_t count, std::int64_t displacement, std::int64_t stride);
  void append(const Datatype& type, std::int64_t count, std::int64_t displacement) {
    append(type, count, displacement, type.get_extent());
  }

  // Replaces the bound markers. Call it after the last append.
  void set_bounds(std::int64_t lower_bound, std::int64_t extent);
  // Rounds the extent up to the strictest alignment of the basic types, as a C struct does, unless there are markers.
  void pad_to_alignment();

  TypeMap finish();
  Ref<Datatype> create_type() { return make_ref<Datatype>(finish()); }

 private:
  struct Bounds {
    std::int64_t lower;
    std::int64_t upper;
  };

  static void include_bounds(std::optional<Bounds>& bounds, ByteRange instance, Bounds displacements);
  void append_elements(const Datatype& type, std::int64_t count);

  TypeMap map_;
  std::int64_t size_ = 0;
  std::optional<Bounds> marker_bounds_;
  std::optional<Bounds> implicit_bounds_;
  std::optional<Bounds> true_bounds_;
  std::vector<Layout> parts_;
};

}  // namespace libra
