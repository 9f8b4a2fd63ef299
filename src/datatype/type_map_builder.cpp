#include "datatype/type_map_builder.h"

#include <algorithm>

#include "datatype/checked_size.h"

namespace libra {
namespace {

// Packing and destruction recurse once per level, so this bounds their stack use.
constexpr int kMaxDepth = 4096;

}  // namespace

void TypeMapBuilder::append_loops(const Datatype& type, std::span<const Loop> loops, std::int64_t displacement) {
  // A loop of one iteration adds no node to the layout.
  const auto level_count = std::ranges::count_if(loops, [](const Loop& loop) { return loop.count > 1; });
  map_.depth = std::max(map_.depth, type.get_map().depth + std::max(1, static_cast<int>(level_count)));
  if (std::ranges::any_of(loops, [](const Loop& loop) { return loop.count == 0; })) return;
  std::int64_t count = 1;
  Bounds displacements{displacement, displacement};
  for (const Loop& loop : loops) {
    const std::int64_t distance = multiply_sizes(loop.count - 1, loop.stride);
    std::int64_t& bound = distance < 0 ? displacements.lower : displacements.upper;
    bound = add_sizes(bound, distance);
    if (type.get_size() > 0) count = multiply_sizes(count, loop.count);
  }
  if (!include_instances(type, count, displacements)) return;
  Layout layout = type.get_layout();
  for (const Loop& loop : loops) layout = repeat_layout(layout, loop.count, loop.stride);
  layout.offset += displacement;
  append_layout(std::move(layout));
}

void TypeMapBuilder::append_blocks(const Datatype& type, const IndexedBlocks& blocks) {
  map_.depth = std::max(map_.depth, type.get_map().depth + 1);
  const std::int64_t extent = type.get_extent();
  const bool has_data = type.get_size() > 0;
  std::int64_t count = 0;
  Bounds bounds{INT64_MAX, INT64_MIN};
  for (std::size_t index = 0; index < blocks.get_size(); ++index) {
    const std::int64_t length = blocks.get_length(index);
    if (length == 0) continue;
    const std::int64_t first = blocks.displacements[index];
    const std::int64_t last = add_sizes(first, multiply_sizes(length - 1, extent));
    bounds = {std::min({bounds.lower, first, last}), std::max({bounds.upper, first, last})};
    count = has_data ? add_sizes(count, length) : 1;
  }
  if (count > 0 && include_instances(type, count, bounds))
    append_layout(place_layouts(type.get_layout(), extent, blocks));
}

bool TypeMapBuilder::include_instances(const Datatype& type, std::int64_t count, Bounds displacements) {
  const TypeMap& part = type.get_map();
  if (part.has_explicit_bounds) include_bounds(marker_bounds_, {part.lower_bound, part.extent}, displacements);
  if (type.get_size() == 0) return false;
  include_bounds(implicit_bounds_, {part.lower_bound, part.extent}, displacements);
  include_bounds(true_bounds_, part.true_range, displacements);
  // The offsets within a layout are differences of these bounds.
  subtract_sizes(true_bounds_->upper, true_bounds_->lower);
  append_elements(type, count);
  return true;
}

void TypeMapBuilder::append_layout(Layout layout) {
  if (parts_.empty() && map_.layout.size == 0) {
    map_.layout = std::move(layout);
    return;
  }
  if (parts_.empty()) parts_.push_back(std::move(map_.layout));
  parts_.push_back(std::move(layout));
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
  if (!parts_.empty()) map_.layout = concatenate_layouts(std::move(parts_));
  return std::move(map_);
}

}  // namespace libra
