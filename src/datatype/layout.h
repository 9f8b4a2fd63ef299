#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/recycled.h"
#include "base/ref.h"

namespace libra {

struct LayoutNode;

// The bytes that a datatype selects, in packing order and without their types: a tree of loops at a byte offset.
struct Layout {
  std::int64_t offset = 0;
  std::int64_t size = 0;       // Packed bytes.
  Ref<const LayoutNode> node;  // Null if the bytes are one contiguous block.

  bool is_block() const { return !node; }
};

// One loop. Its offsets are relative to the first byte that it packs, and none of its iterations is empty.
struct LayoutNode final : RefCounted, Recycled<LayoutNode> {
  enum class Kind {
    kStrided,    // `child` at i * stride, for i below count.
    kIndexed,    // `child` at offsets[i].
    kBlockList,  // Blocks of different sizes at offsets[i].
    kSequence,   // children[i], each at its own offset.
  };

  Kind kind = Kind::kStrided;
  std::int64_t count = 0;
  std::int64_t stride = 0;
  Layout child;
  std::vector<std::int64_t> offsets;
  std::vector<Layout> children;
  // For kBlockList and kSequence: the packed bytes before iteration i, for i from 0 to count.
  std::vector<std::int64_t> packed_offsets;

  bool is_uniform() const { return kind == Kind::kStrided || kind == Kind::kIndexed; }
};

using CountSpan = std::span<const std::int64_t>;

// Block i has lengths[i] instances, from the byte displacements[i]. A single length applies to all blocks.
struct IndexedBlocks {
  CountSpan lengths;
  CountSpan displacements;

  std::size_t get_size() const { return displacements.size(); }
  std::int64_t get_length(std::size_t index) const { return lengths[lengths.size() == 1 ? 0 : index]; }
};

// The functions below normalise their result: adjacent blocks merge, equal parts at a constant distance become a
// strided loop, and nested loops that continue one another become one. The caller has checked that sizes and offsets
// fit 64 bits.

// `count` copies of `layout`, `stride` bytes apart. O(1) time and memory.
Layout repeat_layout(const Layout& layout, std::int64_t count, std::int64_t stride);

// For each block, copies of `layout` that are `stride` bytes apart. The result is not empty. O(blocks) time and memory.
Layout place_layouts(const Layout& layout, std::int64_t stride, const IndexedBlocks& blocks);

// The parts one after the other; there is at least one, and none is empty. O(parts) time and memory.
Layout concatenate_layouts(std::vector<Layout> parts);

}  // namespace libra
