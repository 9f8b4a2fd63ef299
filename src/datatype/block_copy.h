#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/non_temporal_copy.h"
#include "datatype/typed_buffer.h"

// The inner loops of packing and unpacking. Each copies between blocks in memory and a packed stream, and returns
// the stream position after its last byte.
namespace libra {

// kUnpackNonTemporal is kUnpack with unfenced non-temporal stores for blocks from kMinNonTemporalBlockSize.
enum class Direction { kPack, kUnpack, kUnpackNonTemporal };

inline constexpr std::int64_t kMinNonTemporalBlockSize = 1 * kKiB;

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
  if (kDirection == Direction::kUnpackNonTemporal && size >= kMinNonTemporalBlockSize) {
    copy_non_temporal_unfenced(ByteView(stream, size), memory);
    return stream + size;
  }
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

// How many blocks ahead of the copy to prefetch, or 0. A face is rarely in the cache after a model's computation,
// and the hardware prefetcher stops at each page boundary. See journal/datatype-layouts.md for the thresholds.
inline std::int64_t get_prefetch_distance(const BlockGrid<StridedOffsets>& grid) {
  constexpr std::int64_t kLineSize = kCacheLineSize;
  constexpr std::int64_t kSmallBlockDistance = 64;
  const std::int64_t total_count = grid.row_count * grid.block_count;
  if (grid.block_size > kLineSize) return grid.block_size >= 1024 && grid.block_size <= 8192 && total_count > 2 ? 1 : 0;
  const bool is_sparse = grid.offsets.stride >= 2 * kLineSize || grid.offsets.stride <= -2 * kLineSize;
  return is_sparse && total_count >= 4 * kSmallBlockDistance ? kSmallBlockDistance : 0;
}

// kBlockSize is the grid's block size, or 0 for any size.
template <Direction kDirection, std::int64_t kBlockSize, typename Offsets>
class GridCopier {
 public:
  GridCopier(const BlockGrid<Offsets>& grid, std::byte* stream) : grid_(grid), stream_(stream) {}

  std::byte* copy_rows(std::byte* memory) {
    if constexpr (std::is_same_v<Offsets, StridedOffsets> && kDirection != Direction::kUnpackNonTemporal) {
      const std::int64_t distance = get_prefetch_distance(grid_);
      if (distance > 0) return copy_rows_with_prefetch(memory, distance);
    }
    for (std::int64_t row = 0; row < grid_.row_count; ++row, memory = offset_address(memory, grid_.row_stride)) {
#pragma GCC unroll 4
      for (std::int64_t index = 0; index < grid_.block_count; ++index) copy_block_at(memory, index);
    }
    return stream_;
  }

 private:
  std::byte* copy_rows_with_prefetch(std::byte* memory, std::int64_t distance) {
    const std::int64_t index_distance = distance % grid_.block_count;
    const std::int64_t wrap_index = grid_.block_count - index_distance;
    const std::byte* later_row = offset_address(memory, distance / grid_.block_count * grid_.row_stride);
    for (std::int64_t row = 0; row < grid_.row_count; ++row, memory = offset_address(memory, grid_.row_stride)) {
      copy_and_prefetch(memory, 0, wrap_index, later_row, index_distance);
      later_row = offset_address(later_row, grid_.row_stride);
      copy_and_prefetch(memory, wrap_index, grid_.block_count, later_row, -wrap_index);
    }
    return stream_;
  }

  void copy_and_prefetch(std::byte* row, std::int64_t begin, std::int64_t end, const std::byte* later_row,
                         std::int64_t index_distance) {
    const std::int64_t block_size = kBlockSize != 0 ? kBlockSize : grid_.block_size;
#pragma GCC unroll 4
    for (std::int64_t index = begin; index < end; ++index) {
      for (std::int64_t offset = 0; offset < block_size; offset += kCacheLineSize) {
        __builtin_prefetch(offset_address(later_row, grid_.offsets[index + index_distance] + offset));
      }
      copy_block_at(row, index);
    }
  }

  void copy_block_at(std::byte* row, std::int64_t index) {
    std::byte* const block = offset_address(row, grid_.offsets[index]);
    stream_ = kBlockSize != 0 ? copy_bytes<kDirection>(block, stream_, kBlockSize)
                              : copy_block<kDirection>(block, stream_, grid_.block_size);
  }

  BlockGrid<Offsets> grid_;
  std::byte* stream_;
};

// Flattening keeps the copier's members in registers; in memory, every store of bytes could alias them.
template <Direction kDirection, std::int64_t kBlockSize, typename Offsets>
[[gnu::flatten]] std::byte* copy_grid_of_size(const BlockGrid<Offsets>& grid, std::byte* memory, std::byte* stream) {
  return GridCopier<kDirection, kBlockSize, Offsets>(grid, stream).copy_rows(memory);
}

template <Direction kDirection, typename Offsets>
requires(kDirection != Direction::kUnpackNonTemporal) std::byte* copy_grid(const BlockGrid<Offsets>& grid,
                                                                           std::byte* memory, std::byte* stream) {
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

template <Direction kDirection, typename Offsets>
requires(kDirection == Direction::kUnpackNonTemporal) std::byte* copy_grid(const BlockGrid<Offsets>& grid,
                                                                           std::byte* memory, std::byte* stream) {
  if (grid.block_size < kMinNonTemporalBlockSize) return copy_grid<Direction::kUnpack>(grid, memory, stream);
  return copy_grid_of_size<kDirection, 0>(grid, memory, stream);
}

}  // namespace libra
