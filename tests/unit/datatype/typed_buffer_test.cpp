// Long loops and large blocks, which the random datatypes of type_property_test.cpp rarely reach.

#include "datatype/typed_buffer.h"

#include <algorithm>
#include <array>

#include "datatype/constructors.h"
#include "support/property.h"

namespace libra {
namespace {

using Counts = std::vector<std::int64_t>;

// Offsets of blocks, with gaps that are all equal or alternate between two sizes.
Counts draw_block_offsets(std::int64_t block_count, std::int64_t block_size) {
  const std::int64_t stride = block_size + draw_integer(1, 300);
  const std::int64_t odd_shift = draw_integer(0, 1);
  Counts offsets;
  for (std::int64_t index = 0; index < block_count; ++index) offsets.push_back(index * stride + index % 2 * odd_shift);
  return offsets;
}

void check_grid_of_blocks(std::int64_t row_count, std::int64_t block_count, std::int64_t block_size) {
  const Counts offsets = draw_block_offsets(block_count, block_size);
  const Ref<Datatype> row = create_indexed_block_type(block_size, offsets, get_predefined_type(TypeId::kByte));
  std::vector<std::uint8_t> memory(row_count * row->get_extent());
  for (std::size_t index = 0; index < memory.size(); ++index) memory[index] = 1 + index % 251;
  std::vector<std::uint8_t> expected_stream;
  std::vector<std::uint8_t> expected_memory(memory.size());
  for (std::int64_t index = 0; index < row_count * block_count; ++index) {
    const std::int64_t start = index / block_count * row->get_extent() + offsets[index % block_count];
    std::copy_n(&memory[start], block_size, std::back_inserter(expected_stream));
    std::copy_n(&memory[start], block_size, &expected_memory[start]);
  }
  const TypedBuffer buffer{memory.data(), row_count, row.get()};
  std::vector<std::uint8_t> stream(buffer.get_byte_count());
  buffer.pack(0, std::as_writable_bytes(std::span(stream)));
  RC_ASSERT(std::ranges::equal(stream, expected_stream));
  std::ranges::fill(memory, 0);
  buffer.unpack(0, std::as_bytes(std::span(stream)));
  RC_ASSERT(std::ranges::equal(memory, expected_memory));
  std::ranges::fill(memory, 0);
  const std::int64_t split_offset = draw_integer(0, std::ssize(stream));
  buffer.unpack_non_temporal(split_offset, std::as_bytes(std::span(stream)).subspan(split_offset));
  buffer.unpack_non_temporal(0, std::as_bytes(std::span(stream)).first(split_offset));
  RC_ASSERT(std::ranges::equal(memory, expected_memory));
}

TEST(TypedBuffer, CopiesLongLoopsOfSmallBlocks) {
  check_property(500, [] { check_grid_of_blocks(draw_integer(1, 20), draw_integer(1, 300), draw_integer(1, 70)); });
}

TEST(TypedBuffer, CopiesLargeBlocks) {
  check_property(200, [] { check_grid_of_blocks(draw_integer(1, 4), draw_integer(1, 6), draw_integer(64, 10'000)); });
}

TEST(TypedBuffer, SeeksBeyondFourGibibytes) {
  const std::array<int, 3> values{1, 2, 3};
  const Ref<Datatype> pair = create_vector_type(2, 1, 2 * sizeof(int), get_predefined_type(TypeId::kInt));
  const Ref<Datatype> repeated = create_vector_type(std::int64_t{1} << 40, 1, 0, *pair);
  const TypedBuffer buffer{const_cast<int*>(values.data()), 1, repeated.get()};
  std::array<int, 3> tail{};
  buffer.pack(buffer.get_byte_count() - sizeof(tail), std::as_writable_bytes(std::span(tail)));
  EXPECT_EQ(tail, (std::array{3, 1, 3}));
}

}  // namespace
}  // namespace libra
