#include "datatype/block_runs.h"

#include <algorithm>

#include "datatype/block_copy.h"

namespace libra {
namespace {

using Kind = LayoutNode::Kind;

// In these functions `range` is a part of the packed bytes of the layout or loop, and is not empty.
void visit_layout(const Layout& layout, std::int64_t offset, StreamRange range, const RunVisitor& visit);

// `loop` has the offsets of the iterations.
void visit_uniform_loop(const Layout& child, const BlockRun& loop, StreamRange range, const RunVisitor& visit) {
  std::int64_t index = range.position / child.size;
  if (const std::int64_t skipped_size = range.position % child.size; skipped_size > 0) {
    const std::int64_t size = std::min(range.size, child.size - skipped_size);
    visit_layout(child, loop.get_offset(index++), {skipped_size, size}, visit);
    range.size -= size;
  }
  const std::int64_t end_index = index + range.size / child.size;
  if (!child.is_block()) {
    for (; index < end_index; ++index) visit_layout(child, loop.get_offset(index), {0, child.size}, visit);
  } else if (index < end_index && loop.offsets != nullptr) {
    visit({loop.offset, child.size, end_index - index, 0, loop.offsets + index});
  } else if (index < end_index) {
    visit({loop.get_offset(index), child.size, end_index - index, loop.stride});
  }
  if (const std::int64_t size = range.size % child.size; size > 0) {
    visit_layout(child, loop.get_offset(end_index), {0, size}, visit);
  }
}

void visit_irregular_loop(const LayoutNode& node, std::int64_t offset, StreamRange range, const RunVisitor& visit) {
  const std::vector<std::int64_t>& starts = node.packed_offsets;
  std::size_t index = std::ranges::upper_bound(starts, range.position) - starts.begin() - 1;
  for (std::int64_t position = range.position; position < range.get_end(); position = starts[++index]) {
    const StreamRange part{position - starts[index], std::min(starts[index + 1], range.get_end()) - position};
    if (node.kind == Kind::kBlockList) {
      visit({offset + node.offsets[index] + part.position, part.size});
    } else {
      visit_layout(node.children[index], offset + node.children[index].offset, part, visit);
    }
  }
}

void visit_layout(const Layout& layout, std::int64_t offset, StreamRange range, const RunVisitor& visit) {
  if (layout.is_block()) return visit({offset + range.position, range.size});
  const LayoutNode& node = *layout.node;
  if (!node.is_uniform()) return visit_irregular_loop(node, offset, range, visit);
  const std::int64_t* const offsets = node.kind == Kind::kIndexed ? node.offsets.data() : nullptr;
  visit_uniform_loop(node.child, {.offset = offset, .stride = node.stride, .offsets = offsets}, range, visit);
}

template <Direction kDirection>
std::byte* copy_run(const BlockRun& run, std::byte* base, std::byte* stream) {
  std::byte* const memory = offset_address(base, run.offset);
  if (run.offsets != nullptr) {
    return copy_grid<kDirection>(BlockGrid<const std::int64_t*>{run.size, run.offsets, run.count}, memory, stream);
  }
  if (run.count == 1) return copy_block<kDirection>(memory, stream, run.size);
  return copy_grid<kDirection>(BlockGrid<StridedOffsets>{run.size, {run.stride}, run.count}, memory, stream);
}

}  // namespace

std::byte* pack_run(const BlockRun& run, std::byte* base, std::byte* stream) {
  return copy_run<Direction::kPack>(run, base, stream);
}

const std::byte* unpack_run(const BlockRun& run, std::byte* base, const std::byte* stream) {
  return copy_run<Direction::kUnpack>(run, base, const_cast<std::byte*>(stream));
}

void visit_block_runs(const Datatype& type, std::int64_t base_offset, StreamRange range, const RunVisitor& visit) {
  if (range.size == 0) return;
  const Layout& layout = type.get_layout();
  const std::int64_t offset = base_offset + layout.offset;
  if (type.is_contiguous(2)) return visit({offset + range.position, range.size});
  visit_uniform_loop(layout, {.offset = offset, .stride = type.get_extent()}, range, visit);
}

}  // namespace libra
