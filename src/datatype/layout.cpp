#include "datatype/layout.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace libra {
namespace {

using Kind = LayoutNode::Kind;

// Blocks of different sizes are split into units of one size if that gives at most this many units per block: a
// copy of constant size has no branch to mispredict. See journal/datatype-layouts.md.
constexpr std::int64_t kMaxUnitsPerBlock = 8;

bool have_same_shape(const Layout& left, const Layout& right) {
  return left.size == right.size && left.node == right.node;
}

// Whether a repetition of `layout` at `stride` only adds iterations to its own strided loop.
bool continues_loop(const Layout& layout, std::int64_t stride) {
  if (layout.is_block() || layout.node->kind != Kind::kStrided) return false;
  std::int64_t loop_length = 0;
  return !__builtin_mul_overflow(layout.node->count, layout.node->stride, &loop_length) && loop_length == stride;
}

void merge_adjacent_blocks(std::vector<Layout>& parts) {
  std::size_t merged_count = 0;
  for (Layout& part : parts) {
    Layout* last = merged_count > 0 ? &parts[merged_count - 1] : nullptr;
    if (last != nullptr && last->is_block() && part.is_block() && last->offset + last->size == part.offset) {
      last->size += part.size;
    } else {
      if (&part != &parts[merged_count]) parts[merged_count] = std::move(part);
      ++merged_count;
    }
  }
  parts.resize(merged_count);
}

bool has_constant_stride(const std::vector<std::int64_t>& offsets) {
  const auto differs = [&](std::int64_t left, std::int64_t right) { return right - left != offsets[1]; };
  return std::adjacent_find(offsets.begin(), offsets.end(), differs) == offsets.end();
}

// `first`, then copies of it at the remaining offsets, which are relative to it.
Layout create_indexed_layout(const Layout& first, std::vector<std::int64_t> offsets) {
  const std::int64_t count = std::ssize(offsets);
  if (has_constant_stride(offsets)) return repeat_layout(first, count, offsets[1]);
  auto node = make_ref<LayoutNode>();
  node->kind = Kind::kIndexed;
  node->count = count;
  node->child = {0, first.size, first.node};
  node->offsets = std::move(offsets);
  return {first.offset, count * first.size, node};
}

struct Block {
  std::int64_t offset;
  std::int64_t size;
};

// Visits get_block(0) to get_block(count - 1), without the empty ones and with adjacent ones merged. One is not empty.
template <typename GetBlock, typename Visitor>
void visit_merged_blocks(std::size_t count, const GetBlock& get_block, Visitor visit) {
  Block pending{0, 0};
  for (std::size_t index = 0; index < count; ++index) {
    const Block block = get_block(index);
    if (block.size == 0) continue;
    if (pending.offset + pending.size == block.offset) {
      pending.size += block.size;
      continue;
    }
    if (pending.size > 0) visit(pending);
    pending = block;
  }
  visit(pending);
}

Ref<LayoutNode> create_irregular_node(Kind kind, std::int64_t count) {
  auto node = make_ref<LayoutNode>();
  node->kind = kind;
  node->count = count;
  node->packed_offsets.reserve(count + 1);
  node->packed_offsets.push_back(0);
  return node;
}

template <typename GetBlock>
Layout concatenate_blocks(std::size_t count, const GetBlock& get_block) {
  std::int64_t start = 0;
  std::int64_t unit_size = 0;
  std::int64_t total_size = 0;
  std::int64_t merged_count = 0;
  visit_merged_blocks(count, get_block, [&](Block block) {
    if (merged_count++ == 0) std::tie(start, unit_size) = std::pair(block.offset, block.size);
    // A unit is usually a power of two, for which the test needs no division.
    const bool is_multiple = ((block.size | unit_size) & (unit_size - 1)) == 0 || block.size == unit_size;
    if (!is_multiple) unit_size = std::gcd(unit_size, block.size);
    total_size += block.size;
  });
  if (merged_count == 1) return {start, total_size};
  if (total_size / unit_size > kMaxUnitsPerBlock * merged_count) {
    const Ref<LayoutNode> node = create_irregular_node(Kind::kBlockList, merged_count);
    node->offsets.reserve(merged_count);
    visit_merged_blocks(count, get_block, [&](Block block) {
      node->offsets.push_back(block.offset - start);
      node->packed_offsets.push_back(node->packed_offsets.back() + block.size);
    });
    return {start, total_size, node};
  }
  std::vector<std::int64_t> offsets(total_size / unit_size);
  visit_merged_blocks(count, get_block, [offset = offsets.begin(), start, unit_size](Block block) mutable {
    for (std::int64_t index = 0; index < block.size; index += unit_size) *offset++ = block.offset - start + index;
  });
  return create_indexed_layout({start, unit_size}, std::move(offsets));
}

Layout create_sequence(std::vector<Layout> parts) {
  const std::int64_t start = parts[0].offset;
  const Ref<LayoutNode> node = create_irregular_node(Kind::kSequence, std::ssize(parts));
  for (Layout& part : parts) {
    part.offset -= start;
    node->packed_offsets.push_back(node->packed_offsets.back() + part.size);
  }
  node->children = std::move(parts);
  return {start, node->packed_offsets.back(), node};
}

}  // namespace

Layout repeat_layout(const Layout& layout, std::int64_t count, std::int64_t stride) {
  if (count == 0 || layout.size == 0) return {};
  if (count == 1) return layout;
  if (layout.is_block() && stride == layout.size) return {layout.offset, count * layout.size};
  const bool is_merged = continues_loop(layout, stride);
  auto node = make_ref<LayoutNode>();
  node->count = is_merged ? count * layout.node->count : count;
  node->stride = is_merged ? layout.node->stride : stride;
  node->child = is_merged ? layout.node->child : Layout{0, layout.size, layout.node};
  return {layout.offset, count * layout.size, node};
}

Layout place_layouts(const Layout& layout, std::int64_t stride, const IndexedBlocks& blocks) {
  if (layout.is_block() && stride == layout.size) {
    return concatenate_blocks(blocks.get_size(), [&blocks, offset = layout.offset, stride](std::size_t index) {
      const std::int64_t length = blocks.get_length(index);
      return Block{length == 0 ? 0 : offset + blocks.displacements[index], length * stride};
    });
  }
  std::vector<Layout> parts;
  parts.reserve(blocks.get_size());
  // Consecutive blocks of one length share their node, so that they have the same shape.
  Layout repeated;
  for (std::size_t index = 0; index < blocks.get_size(); ++index) {
    const std::int64_t length = blocks.get_length(index);
    if (length == 0) continue;
    if (repeated.size != length * layout.size) repeated = repeat_layout(layout, length, stride);
    parts.push_back({repeated.offset + blocks.displacements[index], repeated.size, repeated.node});
  }
  return concatenate_layouts(std::move(parts));
}

Layout concatenate_layouts(std::vector<Layout> parts) {
  if (std::ranges::all_of(parts, &Layout::is_block)) {
    return concatenate_blocks(parts.size(), [&](std::size_t index) {
      return Block{parts[index].offset, parts[index].size};
    });
  }
  merge_adjacent_blocks(parts);
  if (parts.size() == 1) return parts[0];
  if (!std::ranges::all_of(parts, [&](const Layout& part) { return have_same_shape(part, parts[0]); })) {
    return create_sequence(std::move(parts));
  }
  std::vector<std::int64_t> offsets(parts.size());
  std::ranges::transform(parts, offsets.begin(), [&](const Layout& part) { return part.offset - parts[0].offset; });
  return create_indexed_layout(parts[0], std::move(offsets));
}

}  // namespace libra
