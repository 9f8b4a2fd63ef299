#include "storage/layer_plan.h"

#include <algorithm>
#include <utility>

namespace libra::storage {
namespace {

// A restart reads and rebuilds the dead bytes of a layer too, so one with many of them is soon written again.
constexpr double kMinLiveShare = 0.4;
constexpr double kMinDenseLiveShare = 0.75;
constexpr int kMaxSparseReuseCount = 8;
constexpr double kMaxDeadShareOfState = 0.6;
// A save does not read the files that it keeps, so this bounds the time for which silent damage is passed on.
constexpr int kMaxReuseCount = 64;
constexpr double kMinNewBaseShare = 0.125;  // of the bytes that the save writes
// Keeps the frame of a difference file below kMaxRecordSize.
constexpr std::size_t kMaxExtentCount = std::size_t{1} << 21;

bool has_share(std::uint64_t part, double share, std::uint64_t total) {
  return static_cast<double>(part) >= share * static_cast<double>(total);
}

bool is_worth_keeping(const LayerUsage& usage, std::uint64_t min_base_size) {
  const bool is_dense = has_share(usage.matched_byte_count, kMinDenseLiveShare, usage.byte_count);
  return usage.matched_byte_count >= min_base_size &&
         has_share(usage.matched_byte_count, kMinLiveShare, usage.byte_count) &&
         usage.reuse_count < (is_dense ? kMaxReuseCount : kMaxSparseReuseCount);
}

// Returns the layer with the most matches first.
std::vector<int> select_candidates(const std::map<int, LayerUsage>& usages, std::uint64_t byte_count,
                                   std::uint64_t min_base_size) {
  std::multimap<std::uint64_t, int, std::greater<>> sorted_layers;
  for (const auto& [layer, usage] : usages) sorted_layers.emplace(usage.matched_byte_count, layer);
  std::vector<int> layers;
  std::uint64_t dead_byte_count = 0;
  for (const auto& [matched_byte_count, layer] : sorted_layers) {
    const LayerUsage& usage = usages.at(layer);
    const std::uint64_t new_dead_count =
        dead_byte_count + usage.byte_count - std::min(matched_byte_count, usage.byte_count);
    if (!is_worth_keeping(usage, min_base_size) || has_share(new_dead_count, kMaxDeadShareOfState, byte_count))
      continue;
    dead_byte_count = new_dead_count;
    layers.push_back(layer);
  }
  return layers;
}

void append_part(std::vector<FilePart>& parts, FilePart part) {
  if (parts.empty() || parts.back().offset + parts.back().byte_count != part.offset)
    return parts.push_back(std::move(part));
  parts.back().byte_count += part.byte_count;
}

void append_extent(std::vector<LayerExtent>& extents, const Page& page) {
  if (extents.empty() || extents.back().layer != page.layer ||
      extents.back().offset + extents.back().byte_count != page.offset)
    extents.push_back({static_cast<std::uint8_t>(page.layer), page.offset, 0});
  extents.back().byte_count += page.byte_count;
}

}  // namespace

LayerPlan plan_layers(const std::map<int, LayerUsage>& usages, std::uint64_t byte_count, std::uint64_t min_base_size) {
  std::vector<int> layers = select_candidates(usages, byte_count, min_base_size);
  std::uint64_t kept_byte_count = 0;
  std::uint64_t matched_byte_count = 0;
  for (const int layer : layers) kept_byte_count += usages.at(layer).matched_byte_count;
  for (const auto& [layer, usage] : usages) matched_byte_count += usage.matched_byte_count;
  const auto needs_new_base = [&] {
    const std::uint64_t rewritten_count = matched_byte_count - kept_byte_count;
    return rewritten_count >= min_base_size &&
           has_share(rewritten_count, kMinNewBaseShare, byte_count - kept_byte_count);
  };
  // The smallest layers are merged, and then those that are no larger than the result, as in a log-structured tree.
  for (bool is_merging = false; !layers.empty(); is_merging = true, layers.pop_back()) {
    const std::uint64_t smallest_count = usages.at(layers.back()).matched_byte_count;
    const bool has_too_many = std::ssize(layers) + (needs_new_base() ? 1 : 0) > kMaxBaseLayerCount;
    if (!has_too_many && (!is_merging || smallest_count > matched_byte_count - kept_byte_count)) break;
    kept_byte_count -= smallest_count;
  }
  LayerPlan plan;
  int new_layer = kTopLayer;
  for (const int layer : layers) plan.kept_layers[layer] = ++new_layer;
  if (needs_new_base()) plan.new_base = ++new_layer;
  return plan;
}

ShardSplit split_shard(const FilePart& shard, PageList& pages, const LayerPlan& plan) {
  std::vector<LayerExtent> extents;
  std::array<std::vector<FilePart>, kMaxBaseLayerCount + 1> parts;  // of the new files, by layer
  std::array<std::uint64_t, kMaxBaseLayerCount + 1> file_sizes{};
  ShardSplit split;
  std::uint64_t offset = shard.offset;
  for (Page& page : pages) {
    if (extents.size() >= kMaxExtentCount) page.layer = Page::kNoLayer;
    if (const auto kept = plan.kept_layers.find(page.layer); kept != plan.kept_layers.end()) {
      page.layer = kept->second;
    } else {
      page.layer = page.layer == Page::kNoLayer ? kTopLayer : plan.new_base.value_or(kTopLayer);
      page.offset = std::exchange(file_sizes[page.layer], file_sizes[page.layer] + page.byte_count);
      append_part(parts[page.layer], {shard.file, offset, page.byte_count});
    }
    if (page.layer != kTopLayer) split.base_layers.insert(page.layer);
    append_extent(extents, page);
    offset += page.byte_count;
  }
  const std::string& path = shard.file->get_path();
  split.base_file = compose_parts(path, plan.new_base ? std::move(parts[*plan.new_base]) : std::vector<FilePart>());
  split.top_file = shard;
  if (split.base_layers.empty()) return split;
  const FilePart frame = create_memory_part(encode_difference_frame(extents));
  for (Page& page : pages) page.offset += page.layer == kTopLayer ? frame.byte_count : 0;
  parts[kTopLayer].insert(parts[kTopLayer].begin(), frame);
  split.top_file = compose_parts(path, std::move(parts[kTopLayer]));
  return split;
}

}  // namespace libra::storage
