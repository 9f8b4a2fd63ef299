#include "datatype/constructors.h"

#include <algorithm>

#include "base/error.h"

namespace libra {
namespace {

void check_count(std::int64_t count) {
  if (count < 0) throw_error(ErrorClass::kCount, "count = {} is negative", count);
}

void check_block_length(std::int64_t block_length) {
  if (block_length < 0) throw_error(ErrorClass::kArgument, "blocklength = {} is negative", block_length);
}

void check_block_lengths(CountSpan block_lengths) {
  const auto length = std::ranges::find_if(block_lengths, [](std::int64_t value) { return value < 0; });
  if (length == block_lengths.end()) return;
  throw_error(ErrorClass::kArgument, "array_of_blocklengths[{}] = {} is negative", length - block_lengths.begin(),
              *length);
}

}  // namespace

Ref<Datatype> create_contiguous_type(std::int64_t count, const Datatype& type) {
  check_count(count);
  TypeMapBuilder builder;
  builder.append(type, count, 0);
  return builder.create_type();
}

Ref<Datatype> create_vector_type(std::int64_t count, std::int64_t block_length, std::int64_t stride_bytes,
                                 const Datatype& type) {
  check_count(count);
  check_block_length(block_length);
  TypeMapBuilder builder;
  builder.append_loops(type, std::array{Loop{block_length, type.get_extent()}, Loop{count, stride_bytes}}, 0);
  return builder.create_type();
}

Ref<Datatype> create_indexed_type(CountSpan block_lengths, CountSpan displacements, const Datatype& type) {
  check_block_lengths(block_lengths);
  TypeMapBuilder builder;
  builder.append_blocks(type, {block_lengths, displacements});
  return builder.create_type();
}

Ref<Datatype> create_indexed_block_type(std::int64_t block_length, CountSpan displacements, const Datatype& type) {
  check_block_length(block_length);
  TypeMapBuilder builder;
  builder.append_blocks(type, {{&block_length, 1}, displacements});
  return builder.create_type();
}

Ref<Datatype> create_struct_type(CountSpan block_lengths, CountSpan displacements,
                                 std::span<const Ref<const Datatype>> types) {
  check_block_lengths(block_lengths);
  TypeMapBuilder builder;
  if (!types.empty() && std::ranges::adjacent_find(types, std::not_equal_to()) == types.end()) {
    builder.append_blocks(*types[0], {block_lengths, displacements});
  } else {
    for (std::size_t index = 0; index < types.size(); ++index)
      builder.append(*types[index], block_lengths[index], displacements[index]);
  }
  builder.pad_to_alignment();
  return builder.create_type();
}

Ref<Datatype> create_resized_type(const Datatype& type, std::int64_t lower_bound, std::int64_t extent) {
  TypeMapBuilder builder;
  builder.append(type, 1, 0);
  builder.set_bounds(lower_bound, extent);
  return builder.create_type();
}

Ref<Datatype> duplicate_type(const Datatype& type) {
  Ref<Datatype> duplicate = create_contiguous_type(1, type);
  if (type.is_committed()) duplicate->commit();
  return duplicate;
}

}  // namespace libra
