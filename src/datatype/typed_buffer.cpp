// Packing and unpacking of any byte range of a stream.
//
// No state is kept between fragments: at each level of the layout, a division or a binary search finds the iteration
// that holds the first byte, so a seek costs O(depth + log blocks). Only the first and the last iteration of a level
// can be partial; the whole ones between them run in the loops of block_copy.h.

#include "datatype/typed_buffer.h"

#include <algorithm>
#include <array>

#include "datatype/block_copy.h"

namespace libra {
namespace {

using Kind = LayoutNode::Kind;

// Fits the L1 cache, together with the blocks on either side.
constexpr std::int64_t kCopyChunkSize = 16 * kKiB;

// In each function, `memory` is the address of the first byte of the layout or loop, `range` is a part of its packed
// bytes that is not empty, and the result is the stream position after the copy.
template <Direction kDirection>
class LayoutCopier {
 public:
  // A loop that has `child` at each of `offsets`.
  template <typename Offsets>
  static std::byte* copy_uniform_loop(const Layout& child, Offsets offsets, std::byte* memory, ByteRange range,
                                      std::byte* stream) {
    std::int64_t index = range.offset == 0 ? 0 : range.offset / child.size;
    if (const std::int64_t skipped_size = range.offset - index * child.size; skipped_size > 0) {
      const std::int64_t size = std::min(range.size, child.size - skipped_size);
      stream = copy_range(child, offset_address(memory, offsets[index++]), {skipped_size, size}, stream);
      range.size -= size;
    }
    const std::int64_t whole_count = range.size / child.size;
    if (whole_count > 0) stream = copy_iterations(child, offsets, index, whole_count, memory, stream);
    const std::int64_t tail_size = range.size - whole_count * child.size;
    if (tail_size == 0) return stream;
    return copy_range(child, offset_address(memory, offsets[index + whole_count]), {0, tail_size}, stream);
  }

 private:
  static std::byte* copy_range(const Layout& layout, std::byte* memory, ByteRange range, std::byte* stream) {
    if (layout.is_block()) return copy_block<kDirection>(offset_address(memory, range.offset), stream, range.size);
    const LayoutNode& node = *layout.node;
    if (node.kind == Kind::kStrided) {
      return copy_uniform_loop(node.child, StridedOffsets{node.stride}, memory, range, stream);
    }
    if (node.kind == Kind::kIndexed) return copy_uniform_loop(node.child, node.offsets.data(), memory, range, stream);
    return copy_irregular_loop(node, memory, range, stream);
  }

  static std::byte* copy_irregular_loop(const LayoutNode& node, std::byte* memory, ByteRange range, std::byte* stream) {
    const std::int64_t* const starts = node.packed_offsets.data();
    const std::int64_t* const block_offsets = node.kind == Kind::kBlockList ? node.offsets.data() : nullptr;
    const std::int64_t end = range.offset + range.size;
    std::int64_t index =
        range.offset == 0 ? 0 : std::upper_bound(starts, starts + node.count, range.offset) - starts - 1;
    for (std::int64_t position = range.offset; position < end; position = starts[++index]) {
      const ByteRange part{position - starts[index], std::min(starts[index + 1], end) - position};
      if (block_offsets != nullptr) {
        stream = copy_block<kDirection>(offset_address(memory, block_offsets[index] + part.offset), stream, part.size);
      } else {
        const Layout& child = node.children[index];
        stream = copy_range(child, offset_address(memory, child.offset), part, stream);
      }
    }
    return stream;
  }

  // `count` whole iterations from `first_index` on.
  static std::byte* copy_iterations(const Layout& child, StridedOffsets offsets, std::int64_t first_index,
                                    std::int64_t count, std::byte* memory, std::byte* stream) {
    memory = offset_address(memory, offsets[first_index]);
    const LayoutNode* inner = child.node.get();
    if (inner == nullptr || !inner->is_uniform() || !inner->child.is_block()) {
      return copy_children(child, offsets, count, memory, stream);
    }
    const std::int64_t block_size = inner->child.size;
    if (inner->kind == Kind::kStrided) {
      const BlockGrid<StridedOffsets> grid{block_size, {inner->stride}, inner->count, count, offsets.stride};
      return copy_grid<kDirection>(grid, memory, stream);
    }
    const BlockGrid<const std::int64_t*> grid{block_size, inner->offsets.data(), inner->count, count, offsets.stride};
    return copy_grid<kDirection>(grid, memory, stream);
  }

  static std::byte* copy_iterations(const Layout& child, const std::int64_t* offsets, std::int64_t first_index,
                                    std::int64_t count, std::byte* memory, std::byte* stream) {
    return copy_children(child, offsets + first_index, count, memory, stream);
  }

  template <typename Offsets>
  static std::byte* copy_children(const Layout& child, Offsets offsets, std::int64_t count, std::byte* memory,
                                  std::byte* stream) {
    if (child.is_block()) return copy_grid<kDirection>(BlockGrid<Offsets>{child.size, offsets, count}, memory, stream);
    for (std::int64_t index = 0; index < count; ++index) {
      stream = copy_range(child, offset_address(memory, offsets[index]), {0, child.size}, stream);
    }
    return stream;
  }
};

template <Direction kDirection>
void copy_stream(const TypedBuffer& buffer, ByteRange range, std::byte* stream) {
  const Layout& layout = buffer.type->get_layout();
  LayoutCopier<kDirection>::copy_uniform_loop(layout, StridedOffsets{buffer.type->get_extent()},
                                              offset_address(buffer.base, layout.offset), range, stream);
}

}  // namespace

void TypedBuffer::pack_noncontiguous(std::int64_t byte_offset, MutableByteView destination) const {
  copy_stream<Direction::kPack>(*this, {byte_offset, std::ssize(destination)}, destination.data());
}

void TypedBuffer::unpack_noncontiguous(std::int64_t byte_offset, ByteView source) const {
  copy_stream<Direction::kUnpack>(*this, {byte_offset, std::ssize(source)}, const_cast<std::byte*>(source.data()));
}

void TypedBuffer::unpack_non_temporal(std::int64_t byte_offset, ByteView source) const {
  if (source.empty()) return;
  if (std::byte* const data = get_contiguous_data()) return copy_non_temporal(source, data + byte_offset);
  copy_stream<Direction::kUnpackNonTemporal>(*this, {byte_offset, std::ssize(source)},
                                             const_cast<std::byte*>(source.data()));
  fence_non_temporal_stores();
}

void copy_typed_buffer(const TypedBuffer& source, const TypedBuffer& destination) {
  const std::int64_t size = std::min(source.get_byte_count(), destination.get_byte_count());
  if (size == 0 || (source.base == destination.base && source.type == destination.type)) return;
  std::byte* const source_data = source.get_contiguous_data();
  std::byte* const destination_data = destination.get_contiguous_data();
  if (source_data != nullptr && source_data == destination_data) return;
  if (source_data != nullptr) return destination.unpack(0, ByteView(source_data, size));
  if (destination_data != nullptr) return source.pack(0, MutableByteView(destination_data, size));
  std::array<std::byte, kCopyChunkSize> storage;
  for (std::int64_t offset = 0; offset < size; offset += kCopyChunkSize) {
    const MutableByteView chunk(storage.data(), std::min(kCopyChunkSize, size - offset));
    source.pack(offset, chunk);
    destination.unpack(offset, chunk);
  }
}

}  // namespace libra
