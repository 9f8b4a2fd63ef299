#pragma once

#include "collective/reducer.h"
#include "collective/stream_call.h"

namespace libra {

// Reduces ranges of the segments that the members have published in the current round.
class SegmentReducer {
 public:
  // The first `reserved_byte_count` bytes of the stream's scratch memory are the caller's.
  SegmentReducer(const StreamCall& call, Reducer& reducer, const TypedBuffer& input, std::int64_t reserved_byte_count)
      : call_(call),
        reducer_(reducer),
        input_(input),
        tile_size_(reducer.round_to_elements(kTileSize)),
        tile_stride_(round_up(std::min(tile_size_, reducer.get_byte_count()), kLineSize)),
        reserved_size_(round_up(reserved_byte_count, kLineSize)),
        scratch_(call.get_stream().get_scratch(
            reserved_size_ + (std::bit_width(static_cast<unsigned>(call.get_size())) + 2) * tile_stride_)) {}

  std::byte* get_reserved_scratch() const { return scratch_; }

  // Writes the result for `range` of the vector, which lies in `segment`, to `output` from `output_offset` on.
  void reduce(ByteRange segment, ByteRange range, const TypedBuffer& output, std::int64_t output_offset) {
    segment_offset_ = segment.offset;
    std::byte* const spare = scratch_ + reserved_size_;
    std::byte* const output_data = output.base != input_.base ? output.get_contiguous_data() : nullptr;
    if (range.size < kMinStreamedSize) {
      tile_ = range;
      for (const int rank : call_.get_stream().get_found_members()) prefetch_tile(rank);
    }
    for (std::int64_t offset = 0; offset < range.size; offset += tile_size_) {
      tile_ = {range.offset + offset, std::min(tile_size_, range.size - offset)};
      std::byte* result = output_data != nullptr ? output_data + output_offset + offset : spare;
      reduce_ranks(0, call_.get_size(), result, spare + tile_stride_);
      if (output_data == nullptr) output.unpack(output_offset + offset, ByteView(result, tile_.size));
    }
  }

 private:
  // The partial results of one tile stay in the first-level cache.
  static constexpr std::int64_t kTileSize = 4 * kKiB;
  // Shorter ranges are prefetched for all members at once, and longer ones for one member at a time.
  static constexpr std::int64_t kMinStreamedSize = 512;
  static constexpr auto kLineSize = static_cast<std::int64_t>(kCacheLineSize);

  const std::byte* locate_tile(int rank) const { return call_.get_payload(rank) + (tile_.offset - segment_offset_); }

  void prefetch_tile(int rank) const {
    const std::byte* tile = locate_tile(rank);
    for (std::int64_t offset = 0; offset < tile_.size; offset += kLineSize) __builtin_prefetch(tile + offset, 0, 2);
  }

  // Returns the tile of `rank`, for which it may use `space`. The ranks are used in descending order.
  const std::byte* get_operand(int rank, std::byte* space) const {
    if (rank > 0 && rank - 1 != call_.get_rank() && tile_.size >= kMinStreamedSize) prefetch_tile(rank - 1);
    if (rank != call_.get_rank()) return locate_tile(rank);
    if (const std::byte* data = input_.get_contiguous_data()) return data + tile_.offset;
    input_.pack(tile_.offset, MutableByteView(space, tile_.size));
    return space;
  }

  // Evaluates the subtree of `count` ranks, at least 2, into `result`. It overwrites the tiles from `left` on.
  void reduce_ranks(int first, int count, std::byte* result, std::byte* left) const {
    const int left_count = static_cast<int>(std::bit_floor(static_cast<unsigned>(count - 1)));
    if (count - left_count == 1) {
      copy_bytes(get_operand(first + left_count, result), result, tile_.size);
    } else {
      reduce_ranks(first + left_count, count - left_count, result, left);
    }
    if (left_count > 1) reduce_ranks(first, left_count, left, left + tile_stride_);
    reducer_.combine(left_count > 1 ? left : get_operand(first, left), result, tile_.size);
  }

  const StreamCall& call_;
  Reducer& reducer_;
  const TypedBuffer& input_;
  const std::int64_t tile_size_;
  const std::int64_t tile_stride_;
  const std::int64_t reserved_size_;
  std::byte* const scratch_;
  std::int64_t segment_offset_ = 0;
  ByteRange tile_;
};

}  // namespace libra
