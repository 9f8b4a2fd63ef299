#include "datatype/type_map_builder.h"

#include <algorithm>

#include "datatype/checked_size.h"

namespace libra {
namespace {

// Packing and destruction recurse once per level, so this bounds their stack use.
constexpr int kMaxDepth = 4096;

}  // namespace

void TypeMapBuilder::append(const Datatype& type, std::int64_t count, std::int64_t displacement, std::int64_t stride) {
  const TypeMap& part = type.get_map();
  map_.depth = std::max(map_.depth, part.depth + 1);
  if (count == 0) return;
  const std::int64_t last_displacement = add_sizes(displacement, multiply_sizes(count - 1, stride));
  const Bounds displacements{std::min(displacement, last_displacement), std::max(displacement, last_displacement)};
  if (part.has_explicit_bounds) include_bounds(marker_bounds_, {part.lower_bound, part.extent}, displacements);
  if (type.get_size() == 0) return;
  include_bounds(implicit_bounds_, {part.lower_bound, part.extent}, displacements);
  include_bounds(true_bounds_, part.true_range, displacements);
  append_elements(type, count);
  parts_.push_back(repeat_layout(part.layout, count, stride));
  parts_.back().offset += displacement;
}

void TypeMapBuilder::include_bounds(std::optional<Bounds>& bounds, ByteRange instance, Bounds displacements) {
  const std::int64_t lower = add_sizes(displacements.lower, instance.offset);
  const std::int64_t upper = add_sizes(displacements.upper, instance.offset + instance.size);
  bounds = bounds ? Bounds{std::min(bounds->lower, lower), std::max(bounds->upper, upper)} : Bounds{lower, upper};
}

void TypeMapBuilder::append_elements(const Datatype& type, std::int64_t count) {
  const TypeMap& part = type.get_map();
  map_.element_id = size_ == 0 || map_.element_id == part.element_id ? part.element_id : TypeId::kNone;
  // The size bounds the three counts below.
  size_ = add_sizes(size_, multiply_sizes(count, type.get_size()));
  map_.basic_element_count += count * part.basic_element_count;
  map_.external_size += count * part.external_size;
  map_.alignment = std::max(map_.alignment, part.alignment);
  SignatureRun run = part.signature.size() == 1 ? part.signature[0] : SignatureRun{&type, 1};
  run.count *= count;
  if (!map_.signature.empty() && map_.signature.back().type == run.type) {
    map_.signature.back().count += run.count;
  } else {
    map_.signature.push_back(std::move(run));
  }
}

void TypeMapBuilder::set_bounds(std::int64_t lower_bound, std::int64_t extent) {
  marker_bounds_ = Bounds{lower_bound, add_sizes(lower_bound, extent)};
}

void TypeMapBuilder::pad_to_alignment() {
  if (marker_bounds_ || !implicit_bounds_) return;
  const std::int64_t remainder = subtract_sizes(implicit_bounds_->upper, implicit_bounds_->lower) % map_.alignment;
  if (remainder > 0) implicit_bounds_->upper = add_sizes(implicit_bounds_->upper, map_.alignment - remainder);
}

TypeMap TypeMapBuilder::finish() {
  if (map_.depth > kMaxDepth) {
    throw_error(ErrorClass::kType, "the datatype's nesting depth {} exceeds the limit of {}", map_.depth, kMaxDepth);
  }
  const Bounds bounds = marker_bounds_.value_or(implicit_bounds_.value_or(Bounds{}));
  const Bounds true_bounds = true_bounds_.value_or(Bounds{});
  map_.has_explicit_bounds = marker_bounds_.has_value();
  map_.lower_bound = bounds.lower;
  map_.extent = subtract_sizes(bounds.upper, bounds.lower);
  map_.true_range = {true_bounds.lower, subtract_sizes(true_bounds.upper, true_bounds.lower)};
  map_.layout = concatenate_layouts(std::move(parts_));
  return std::move(map_);
}

}  // namespace libra
