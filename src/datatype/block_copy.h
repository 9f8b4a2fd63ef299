#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "datatype/typed_buffer.h"

// The inner loops of packing and unpacking. Each copies between blocks in memory and a packed stream, and returns
// the stream position after its last byte.
namespace libra {

enum class Direction { kPack, kUnpack };

template <Direction kDirection>
[[gnu::always_inline]] inline std::byte* copy_bytes(std::byte* memory, std::byte* stream, std::int64_t size) {
  if constexpr (kDirection == Direction::kPack) {
    std::memcpy(stream, memory, size);
  } else {
    std::memcpy(memory, stream, size);
  }
  return stream + size;
}

// Copies from kMinSize to 2 * kMinSize bytes with two moves that may overlap.
template <Direction kDirection, std::int64_t kMinSize>
[[gnu::always_inline]] inline std::byte* copy_both_ends(std::byte* memory, std::byte* stream, std::int64_t size) {
  copy_bytes<kDirection>(memory, stream, kMinSize);
  return copy_bytes<kDirection>(memory + size - kMinSize, stream + size - kMinSize, kMinSize);
}

// Copies a block whose size is known only at run time, without a call if it is small.
template <Direction kDirection>
[[gnu::always_inline]] inline std::byte* copy_block(std::byte* memory, std::byte* stream, std::int64_t size) {
  if (size > 64 || size < 4) return copy_bytes<kDirection>(memory, stream, size);
  if (size > 32) return copy_both_ends<kDirection, 32>(memory, stream, size);
  if (size >= 16) return copy_both_ends<kDirection, 16>(memory, stream, size);
  if (size >= 8) return copy_both_ends<kDirection, 8>(memory, stream, size);
  return copy_both_ends<kDirection, 4>(memory, stream, size);
}

struct StridedOffsets {
  std::int64_t stride;
  std::int64_t operator[](std::int64_t index) const { return index * stride; }
};

// row_count rows, row_stride bytes apart, of block_count blocks each. Offsets is StridedOffsets or a pointer.
template <typename Offsets>
struct BlockGrid {
  std::int64_t block_size;
  Offsets offsets;
  std::int64_t block_count;
  std::int64_t row_count = 1;
  std::int64_t row_stride = 0;
};

// kBlockSize is grid.block_size, or 0 for any size.
template <Direction kDirection, std::int64_t kBlockSize, typename Offsets>
std::byte* copy_grid_of_size(const BlockGrid<Offsets> grid, std::byte* memory, std::byte* stream) {
  for (std::int64_t row = 0; row < grid.row_count; ++row) {
    std::byte* const row_start = offset_address(memory, row * grid.row_stride);
#pragma GCC unroll 4
    for (std::int64_t index = 0; index < grid.block_count; ++index) {
      std::byte* const block = offset_address(row_start, grid.offsets[index]);
      stream = kBlockSize != 0 ? copy_bytes<kDirection>(block, stream, kBlockSize)
                               : copy_block<kDirection>(block, stream, grid.block_size);
    }
  }
  return stream;
}

template <Direction kDirection, typename Offsets>
std::byte* copy_grid(const BlockGrid<Offsets>& grid, std::byte* memory, std::byte* stream) {
  switch (grid.block_size) {
    case 1:
      return copy_grid_of_size<kDirection, 1>(grid, memory, stream);
    case 2:
      return copy_grid_of_size<kDirection, 2>(grid, memory, stream);
    case 4:
      return copy_grid_of_size<kDirection, 4>(grid, memory, stream);
    case 8:
      return copy_grid_of_size<kDirection, 8>(grid, memory, stream);
    case 12:
      return copy_grid_of_size<kDirection, 12>(grid, memory, stream);
    case 16:
      return copy_grid_of_size<kDirection, 16>(grid, memory, stream);
    case 24:
      return copy_grid_of_size<kDirection, 24>(grid, memory, stream);
    case 32:
      return copy_grid_of_size<kDirection, 32>(grid, memory, stream);
    default:
      return copy_grid_of_size<kDirection, 0>(grid, memory, stream);
  }
}

}  // namespace libra
