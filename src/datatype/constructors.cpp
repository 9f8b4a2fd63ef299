#include "datatype/constructors.h"

#include "base/error.h"
#include "datatype/type_map_builder.h"

namespace libra {
namespace {

void check_count(std::int64_t count) {
  if (count < 0) throw_error(ErrorClass::kCount, "count = {} is negative", count);
}

Ref<Datatype> create_block_type(std::int64_t block_length, const Datatype& type) {
  if (block_length < 0) throw_error(ErrorClass::kArgument, "blocklength = {} is negative", block_length);
  return create_contiguous_type(block_length, type);
}

std::int64_t get_block_length(CountSpan block_lengths, std::size_t index) {
  if (block_lengths[index] >= 0) return block_lengths[index];
  throw_error(ErrorClass::kArgument, "array_of_blocklengths[{}] = {} is negative", index, block_lengths[index]);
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
  TypeMapBuilder builder;
  builder.append(*create_block_type(block_length, type), count, 0, stride_bytes);
  return builder.create_type();
}

Ref<Datatype> create_indexed_type(CountSpan block_lengths, CountSpan displacements, const Datatype& type) {
  TypeMapBuilder builder;
  builder.append(type, 0, 0);  // Counts towards the nesting depth even if there is no block.
  for (std::size_t index = 0; index < displacements.size(); ++index) {
    builder.append(type, get_block_length(block_lengths, index), displacements[index]);
  }
  return builder.create_type();
}

Ref<Datatype> create_indexed_block_type(std::int64_t block_length, CountSpan displacements, const Datatype& type) {
  const Ref<Datatype> block = create_block_type(block_length, type);
  TypeMapBuilder builder;
  builder.append(*block, 0, 0);
  for (const std::int64_t displacement : displacements) builder.append(*block, 1, displacement);
  return builder.create_type();
}

Ref<Datatype> create_struct_type(CountSpan block_lengths, CountSpan displacements,
                                 std::span<const Ref<const Datatype>> types) {
  TypeMapBuilder builder;
  for (std::size_t index = 0; index < types.size(); ++index) {
    builder.append(*types[index], get_block_length(block_lengths, index), displacements[index]);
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
