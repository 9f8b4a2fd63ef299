// Random datatypes. Displacements are often aligned, adjacent or evenly spaced, since layouts merge only then.

#include <algorithm>
#include <iterator>

#include "datatype/array_types.h"
#include "datatype/constructors.h"
#include "support/property.h"
#include "unit/datatype/reference_type.h"

namespace libra {
namespace {

using Counts = std::vector<std::int64_t>;

// Bounds the cost of the reference representation.
constexpr std::size_t kMaxChildElementCount = 300;

GeneratedType get_basic_type(TypeId id, std::int64_t size) {
  return {&get_predefined_type(id), {.elements = {{0, size}}, .implicit_bounds = {{0, size}}, .alignment = size}};
}

GeneratedType draw_predefined_type() {
  const GeneratedType types[] = {
      get_basic_type(TypeId::kChar, 1),
      get_basic_type(TypeId::kShort, 2),
      get_basic_type(TypeId::kInt, 4),
      get_basic_type(TypeId::kDouble, 8),
      get_basic_type(TypeId::kLongDouble, 16),
      {&get_predefined_type(TypeId::kShortInt), {{{0, 2}, {4, 4}}, {}, {{0, 8}}, 4}},
      {&get_predefined_type(TypeId::kDoubleInt), {{{0, 8}, {8, 4}}, {}, {{0, 16}}, 8}},
  };
  return types[draw_integer(0, std::ssize(types) - 1)];
}

std::int64_t draw_count() { return draw_integer(0, 9) < 9 ? draw_integer(1, 4) : draw_integer(0, 24); }

std::int64_t draw_distance(const ReferenceType& type, std::int64_t block_length) {
  switch (draw_integer(0, 3)) {
    case 0:
      return block_length * type.get_extent();
    case 1:
      return (block_length + 1) * type.get_extent();
    case 2:
      return draw_integer(-8, 8) * type.get_extent();
    default:
      return draw_integer(-100, 100);
  }
}

// Blocks for the indexed constructors and for structs.
struct BlockList {
  Counts lengths;
  Counts displacements;
  ReferenceType expected;
  std::int64_t next_displacement = draw_integer(-2, 2) * 16;

  void append(const ReferenceType& type, std::int64_t length) {
    lengths.push_back(length);
    displacements.push_back(next_displacement);
    expected.append(type, length, next_displacement);
    next_displacement += draw_distance(type, length);
  }
};

GeneratedType draw_contiguous_type(const GeneratedType& child) {
  const std::int64_t count = draw_count();
  GeneratedType type{create_contiguous_type(count, *child.actual)};
  type.expected.append(child.expected, count, 0);
  return type;
}

GeneratedType draw_vector_type(const GeneratedType& child) {
  const std::int64_t count = draw_count();
  const std::int64_t block_length = draw_count();
  const std::int64_t stride = draw_distance(child.expected, block_length);
  GeneratedType type{create_vector_type(count, block_length, stride, *child.actual)};
  for (std::int64_t index = 0; index < count; ++index)
    type.expected.append(child.expected, block_length, index * stride);
  return type;
}

GeneratedType draw_indexed_type(const GeneratedType& child) {
  BlockList blocks;
  for (std::int64_t count = draw_count(); count > 0; --count) blocks.append(child.expected, draw_count());
  return {create_indexed_type(blocks.lengths, blocks.displacements, *child.actual), blocks.expected};
}

GeneratedType draw_indexed_block_type(const GeneratedType& child) {
  const std::int64_t block_length = draw_count();
  BlockList blocks;
  for (std::int64_t count = draw_count(); count > 0; --count) blocks.append(child.expected, block_length);
  return {create_indexed_block_type(block_length, blocks.displacements, *child.actual), blocks.expected};
}

GeneratedType draw_struct_type(const GeneratedType& child) {
  BlockList blocks;
  std::vector<Ref<const Datatype>> types;
  for (std::int64_t count = draw_integer(0, 4); count > 0; --count) {
    const GeneratedType member = draw_integer(0, 1) == 0 ? child : draw_type(1);
    blocks.append(member.expected, draw_count());
    types.push_back(member.actual);
  }
  ReferenceType& expected = blocks.expected;
  while (!expected.markers && expected.get_extent() % expected.alignment != 0) ++expected.implicit_bounds->upper;
  return {create_struct_type(blocks.lengths, blocks.displacements, types), expected};
}

GeneratedType draw_resized_type(const GeneratedType& child) {
  const std::int64_t lower_bound = draw_integer(-16, 16);
  const std::int64_t extent = draw_distance(child.expected, 1);
  GeneratedType type{create_resized_type(*child.actual, lower_bound, extent), child.expected};
  type.expected.markers = {lower_bound, lower_bound + extent};
  return type;
}

// For each dimension, whether each of its indices is selected.
using IndexMasks = std::vector<std::vector<bool>>;

ReferenceType select_array_elements(IndexMasks masks, ArrayOrder order, const ReferenceType& child) {
  if (order == ArrayOrder::kC) std::reverse(masks.begin(), masks.end());
  std::int64_t element_count = 1;
  for (const std::vector<bool>& mask : masks) element_count *= std::ssize(mask);
  ReferenceType array;
  for (std::int64_t element = 0; element < element_count; ++element) {
    bool is_selected = true;
    std::size_t quotient = element;
    for (const std::vector<bool>& mask : masks) {
      is_selected = is_selected && mask[quotient % mask.size()];
      quotient /= mask.size();
    }
    if (is_selected) array.append(child, 1, element * child.get_extent());
  }
  array.markers = {0, element_count * child.get_extent()};
  return array;
}

ArrayOrder draw_order() { return draw_integer(0, 1) == 0 ? ArrayOrder::kC : ArrayOrder::kFortran; }

GeneratedType draw_subarray_type(const GeneratedType& child) {
  std::vector<SubarrayDimension> dimensions;
  IndexMasks masks(draw_integer(1, 3));
  for (std::vector<bool>& mask : masks) {
    const std::int64_t size = draw_integer(1, 5);
    const std::int64_t subsize = draw_integer(0, 19) < 19 ? draw_integer(1, size) : 0;
    const std::int64_t start = draw_integer(0, size - subsize);
    dimensions.push_back({size, subsize, start});
    for (std::int64_t index = 0; index < size; ++index) mask.push_back(index >= start && index < start + subsize);
  }
  const ArrayOrder order = draw_order();
  return {create_subarray_type(dimensions, order, *child.actual), select_array_elements(masks, order, child.expected)};
}

// Returns the dimension and its block length.
std::pair<DistributedDimension, int> draw_distributed_dimension() {
  const int size = draw_integer(1, 9);
  const int process_count = draw_integer(1, 3);
  const auto distribution = static_cast<Distribution>(draw_integer(16, 18));
  if (distribution == Distribution::kNone) return {{size, distribution, kDefaultDistributionArgument, 1}, size};
  const int default_length = distribution == Distribution::kCyclic ? 1 : (size + process_count - 1) / process_count;
  const int length = default_length + draw_integer(0, 3);
  const int argument = length == default_length ? kDefaultDistributionArgument : length;
  return {{size, distribution, argument, process_count}, length};
}

GeneratedType draw_darray_type(const GeneratedType& child) {
  std::vector<DistributedDimension> dimensions;
  IndexMasks masks(draw_integer(1, 3));
  int rank_count = 1;
  int rank = 0;
  for (std::vector<bool>& mask : masks) {
    const auto [dimension, block_length] = draw_distributed_dimension();
    const int coordinate = draw_integer(0, dimension.process_count - 1);
    dimensions.push_back(dimension);
    rank_count *= dimension.process_count;
    rank = rank * dimension.process_count + coordinate;
    for (int index = 0; index < dimension.global_size; ++index) {
      mask.push_back(index / block_length % dimension.process_count == coordinate);
    }
  }
  const ArrayOrder order = draw_order();
  return {create_darray_type(rank_count, rank, dimensions, order, *child.actual),
          select_array_elements(masks, order, child.expected)};
}

}  // namespace

GeneratedType draw_type(int max_depth) {
  constexpr GeneratedType (*kConstructors[])(const GeneratedType&) = {
      draw_contiguous_type, draw_vector_type,  draw_indexed_type,  draw_indexed_block_type,
      draw_struct_type,     draw_resized_type, draw_subarray_type, draw_darray_type};
  GeneratedType type = draw_predefined_type();
  for (std::int64_t depth = draw_integer(0, max_depth); depth > 0; --depth) {
    if (type.expected.elements.size() > kMaxChildElementCount) break;
    type = kConstructors[draw_integer(0, std::ssize(kConstructors) - 1)](type);
  }
  return type;
}

}  // namespace libra
