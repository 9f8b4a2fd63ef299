#include "io/file_view.h"

#include <algorithm>
#include <unordered_map>

#include "base/bytes.h"
#include "base/error.h"

namespace libra::io {
namespace {

using Kind = LayoutNode::Kind;

struct LayoutSummary {
  std::int64_t span = 0;  // from the first byte to the end of the last block, if it is ordered
  std::int64_t min_block_size = INT64_MAX;
  bool is_ordered = true;

  void append(std::int64_t offset, const LayoutSummary& part) {
    is_ordered = is_ordered && part.is_ordered && offset >= span;
    span = is_ordered ? offset + part.span : 0;
    min_block_size = std::min(min_block_size, part.min_block_size);
  }
};

// Visits each node once, however many parents share it.
class LayoutSummarizer {
 public:
  LayoutSummary summarize_layout(const Layout& layout) {
    if (layout.is_block()) return {layout.size, layout.size};
    if (const auto entry = summaries_.find(layout.node.get()); entry != summaries_.end()) return entry->second;
    const LayoutSummary summary = summarize_node(*layout.node);
    return summaries_[layout.node.get()] = summary;
  }

 private:
  LayoutSummary summarize_node(const LayoutNode& node) {
    LayoutSummary summary;
    if (node.kind == Kind::kSequence) {
      for (const Layout& child : node.children) summary.append(child.offset, summarize_layout(child));
    } else if (node.kind == Kind::kBlockList) {
      for (std::int64_t index = 0; index < node.count; ++index) {
        const std::int64_t size = node.packed_offsets[index + 1] - node.packed_offsets[index];
        summary.append(node.offsets[index], {size, size});
      }
    } else if (const LayoutSummary child = summarize_layout(node.child); node.kind == Kind::kIndexed) {
      for (const std::int64_t offset : node.offsets) summary.append(offset, child);
    } else {
      for (const std::int64_t index : {std::int64_t{0}, std::int64_t{1}}) summary.append(index * node.stride, child);
      if (summary.is_ordered) summary.span = (node.count - 1) * node.stride + child.span;
    }
    return summary;
  }

  std::unordered_map<const LayoutNode*, LayoutSummary> summaries_;
};

}  // namespace

FileView::FileView(std::int64_t displacement, std::int64_t etype_size, const Datatype& filetype)
    : displacement_(displacement), etype_size_(etype_size), filetype_(&filetype) {
  if (displacement < 0) throw_error(ErrorClass::kArgument, "disp = {} is negative", displacement);
  if (is_empty()) return;
  if (etype_size == 0 || filetype.get_size() % etype_size != 0) {
    throw_error(ErrorClass::kType, "filetype has {} bytes, which is not a multiple of the {} bytes of etype",
                filetype.get_size(), etype_size);
  }
  if (filetype.get_true_lower_bound() < -displacement || filetype.get_extent() < 0) {
    throw_error(ErrorClass::kIo, "etype or filetype has a negative displacement or extent: true_lb = {}, extent = {}",
                filetype.get_true_lower_bound(), filetype.get_extent());
  }
  if (filetype.is_contiguous(2)) return;
  const LayoutSummary summary = LayoutSummarizer().summarize_layout(filetype.get_layout());
  min_block_size_ = summary.min_block_size;
  is_tile_ordered_ = summary.is_ordered;
}

void FileView::check_range(StreamRange range) const {
  if (range.size == 0) return;
  if (is_empty()) throw_error(ErrorClass::kType, "the filetype of the view is empty, but {} bytes follow", range.size);
  const __int128_t last_tile = (__int128_t{range.position} + range.size - 1) / filetype_->get_size();
  const __int128_t end = last_tile * filetype_->get_extent() + displacement_ + filetype_->get_true_lower_bound() +
                         filetype_->get_true_extent();
  // The margin keeps sums of an offset and a buffer size in range.
  constexpr std::int64_t kMaxOffset = INT64_MAX - UINT32_MAX;
  if (end > kMaxOffset || range.position > kMaxOffset - range.size) {
    throw_error(ErrorClass::kArgument, "the access of {} bytes at byte {} of the view exceeds the largest file offset",
                range.size, range.position);
  }
}

bool FileView::is_ordered(StreamRange range) const {
  if (range.size == 0) return true;
  const std::int64_t tile_size = filetype_->get_size();
  return is_tile_ordered_ && (filetype_->get_extent() >= filetype_->get_true_extent() ||
                              range.position / tile_size == (range.get_end() - 1) / tile_size);
}

void FileView::visit_runs(StreamRange range, const RunVisitor& visit) const {
  visit_block_runs(*filetype_, displacement_, range, visit);
}

std::int64_t FileView::count_blocks(StreamRange range) const {
  std::int64_t count = 0;
  visit_runs(range, [&](const BlockRun& run) { count += run.count; });
  return count;
}

std::int64_t FileView::get_offset(std::int64_t position) const {
  std::int64_t offset = displacement_;
  if (!is_empty()) visit_runs({position, 1}, [&](const BlockRun& run) { offset = run.get_offset(0); });
  return offset;
}

ByteRange FileView::find_hull(StreamRange range) const {
  if (!is_ordered(range)) return {0, INT64_MAX};
  const std::int64_t offset = get_offset(range.position);
  return {offset, get_offset(range.get_end() - 1) + 1 - offset};
}

std::int64_t FileView::find_position(StreamRange range, std::int64_t offset) const {
  while (range.size > 0) {
    const std::int64_t half = range.size / 2;
    const bool is_below = get_offset(range.position + half) < offset;
    range =
        is_below ? StreamRange{range.position + half + 1, range.size - half - 1} : StreamRange{range.position, half};
  }
  return range.position;
}

std::int64_t FileView::find_end_position(std::int64_t file_size) const {
  if (is_empty()) return 0;
  const std::int64_t extent = filetype_->get_extent();
  const std::int64_t covered_size = std::max<std::int64_t>(0, file_size - get_offset(0));
  const std::int64_t last_tile = extent == 0 ? 0 : covered_size / extent;
  const StreamRange range{0, (last_tile + 1) * filetype_->get_size()};
  check_range(range);
  return round_up(find_position(range, file_size), etype_size_);
}

}  // namespace libra::io
