#include "datatype/layout.h"

#include <algorithm>
#include <numeric>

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

// The offsets, relative to the first part, of the units of `unit_size` bytes that make up the parts.
std::vector<std::int64_t> list_unit_offsets(const std::vector<Layout>& parts, std::int64_t unit_size,
                                            std::int64_t unit_count) {
  std::vector<std::int64_t> offsets(unit_count);
  auto offset = offsets.begin();
  for (const Layout& part : parts) {
    const std::int64_t first = part.offset - parts[0].offset;
    for (std::int64_t start = 0, size = part.size; start < size; start += unit_size) *offset++ = first + start;
  }
  return offsets;
}

Layout create_irregular_layout(Kind kind, const std::vector<Layout>& parts) {
  auto node = make_ref<LayoutNode>();
  node->kind = kind;
  node->count = std::ssize(parts);
  node->packed_offsets.reserve(parts.size() + 1);
  node->packed_offsets.push_back(0);
  for (const Layout& part : parts) {
    const std::int64_t offset = part.offset - parts[0].offset;
    if (kind == Kind::kBlockList) node->offsets.push_back(offset);
    if (kind == Kind::kSequence) node->children.push_back({offset, part.size, part.node});
    node->packed_offsets.push_back(node->packed_offsets.back() + part.size);
  }
  return {parts[0].offset, node->packed_offsets.back(), node};
}

Layout concatenate_blocks(const std::vector<Layout>& blocks) {
  std::int64_t unit_size = blocks[0].size;
  std::int64_t total_size = 0;
  for (const Layout& block : blocks) {
    if (block.size % unit_size != 0) unit_size = std::gcd(unit_size, block.size);
    total_size += block.size;
  }
  if (total_size / unit_size > kMaxUnitsPerBlock * std::ssize(blocks)) {
    return create_irregular_layout(Kind::kBlockList, blocks);
  }
  return create_indexed_layout({blocks[0].offset, unit_size},
                               list_unit_offsets(blocks, unit_size, total_size / unit_size));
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

Layout place_layout(const Layout& layout, std::span<const std::int64_t> displacements) {
  Layout first{layout.offset + displacements[0], layout.size, layout.node};
  if (displacements.size() == 1) return first;
  const auto are_adjacent = [&](std::int64_t left, std::int64_t right) { return right - left == layout.size; };
  if (layout.is_block() && std::ranges::adjacent_find(displacements, are_adjacent) != displacements.end()) {
    std::vector<Layout> blocks;
    blocks.reserve(displacements.size());
    for (const std::int64_t displacement : displacements) blocks.push_back({layout.offset + displacement, layout.size});
    return concatenate_layouts(std::move(blocks));
  }
  std::vector<std::int64_t> offsets(displacements.begin(), displacements.end());
  for (std::int64_t& offset : offsets) offset -= displacements[0];
  return create_indexed_layout(first, std::move(offsets));
}

Layout concatenate_layouts(std::vector<Layout> parts) {
  merge_adjacent_blocks(parts);
  if (parts.size() == 1) return parts[0];
  if (std::all_of(parts.begin(), parts.end(), [&](const Layout& part) { return have_same_shape(part, parts[0]); })) {
    return create_indexed_layout(parts[0], list_unit_offsets(parts, parts[0].size, std::ssize(parts)));
  }
  if (std::all_of(parts.begin(), parts.end(), [](const Layout& part) { return part.is_block(); })) {
    return concatenate_blocks(parts);
  }
  return create_irregular_layout(Kind::kSequence, parts);
}

}  // namespace libra
