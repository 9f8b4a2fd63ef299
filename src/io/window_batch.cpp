#include "io/window_batch.h"

#include <algorithm>
#include <bit>

#include "collective/plan.h"
#include "io/block_message.h"

namespace libra::io {
namespace {

// While one of them writes, the others collect their next windows.
constexpr std::int64_t kAggregatorsPerNode = 4;
// Few nodes with many ranks need more, since the ranks' parts of a window are short.
constexpr std::int64_t kRanksPerAggregator = 64;
constexpr std::int64_t kMaxCountForManyRanks = 16;
// The default window gives every rank a message of about this size if all ranks share it. Those of a write are staged.
constexpr std::int64_t kReadSizePerRank = 16 * kKiB;
constexpr std::int64_t kWriteSizePerRank = 4 * kKiB;
constexpr std::int64_t kMinLocalWindowSize = 1 * kMiB;
constexpr std::int64_t kMinRemoteWindowSize = 4 * kMiB;
constexpr std::int64_t kMaxWindowSize = 16 * kMiB;
constexpr std::int64_t kMinBatchSize = 4096;
constexpr std::int64_t kMinRoundsPerBatch = 8;

}  // namespace

std::int64_t select_aggregator_count(Communicator& communicator, const FileHints& hints) {
  const std::int64_t default_count =
      std::max(kAggregatorsPerNode * get_cached_plan(communicator).get_order().get_node_count(),
               std::min(communicator.get_size() / kRanksPerAggregator, kMaxCountForManyRanks));
  return std::min<std::int64_t>(hints.aggregator_count > 0 ? hints.aggregator_count : default_count,
                                communicator.get_size());
}

// A window of whole stripes shares no lock of the file system with another.
std::int64_t select_window_size(const Communicator& communicator, const SystemFile& file, const FileHints& hints,
                                AccessKind kind) {
  const bool is_local = file.get_kind() == FileSystemKind::kLocal;
  const std::int64_t size_per_rank = kind == AccessKind::kWrite ? kWriteSizePerRank : kReadSizePerRank;
  const auto scaled_size = std::bit_ceil<std::uint64_t>(communicator.get_size() * size_per_rank);
  const std::int64_t default_size =
      std::clamp<std::int64_t>(scaled_size, is_local ? kMinLocalWindowSize : kMinRemoteWindowSize, kMaxWindowSize);
  const std::int64_t size = hints.window_size > 0 ? hints.window_size : default_size;
  if (hints.stripe_size > 0) return round_up(size, hints.stripe_size);
  return hints.window_size > 0 ? size : round_up(size, std::clamp<std::int64_t>(file.get_block_size(), 1, 1 << 26));
}

std::vector<int> list_aggregators(Communicator& communicator, std::int64_t count) {
  const RankOrder& order = get_cached_plan(communicator).get_order();
  const std::int64_t node_count = std::min<std::int64_t>(count, order.get_node_count());
  const std::int64_t count_per_node = (count + node_count - 1) / node_count;
  std::vector<int> world_ranks;
  for (std::int64_t index = 0; index < count; ++index) {
    const auto node = static_cast<int>(index % node_count * order.get_node_count() / node_count);
    const Interval positions = order.get_node_positions(node);
    const std::int64_t local_count = std::min<std::int64_t>(count_per_node, positions.get_size());
    if (index / node_count >= local_count) continue;
    const auto position = static_cast<int>(positions.begin + index / node_count * positions.get_size() / local_count);
    world_ranks.push_back(communicator.get_group().get_world_rank(order.get_rank(position)));
  }
  return world_ranks;
}

WindowBatch::WindowBatch(const FileView& view, StreamRange& remaining_range, ByteRange hull, std::int64_t preferred_end,
                         std::int64_t window_size, const std::vector<int>& aggregators)
    : window_size(window_size),
      first_window(hull.offset / window_size),
      max_message_data_size(compute_max_message_data_size(view)),
      aggregators(aggregators) {
  const std::int64_t max_count = std::clamp(preferred_end / window_size - first_window, std::ssize(aggregators),
                                            std::max(kMinBatchSize, kMinRoundsPerBatch * std::ssize(aggregators)));
  message_counts.resize(std::min(max_count, (hull.offset + hull.size - 1) / window_size + 1 - first_window));
  while (remaining_range.size > 0) {
    const std::int64_t index = view.get_offset(remaining_range.position) / window_size - first_window;
    if (index >= std::ssize(message_counts)) break;
    const StreamRange candidates{remaining_range.position, std::min(remaining_range.size, window_size)};
    const std::int64_t end = view.find_position(candidates, get_window_offset(static_cast<int>(index) + 1));
    const std::int64_t size = end - remaining_range.position;
    parts.push_back({static_cast<int>(index), {remaining_range.position, size}});
    remaining_range = {end, remaining_range.size - size};
  }
}

WindowPart WindowBatch::peek_message() const {
  const WindowPart& part = parts.front();
  return {part.window_index, {part.range.position, std::min(part.range.size, max_message_data_size)}};
}

WindowPart WindowBatch::take_message() {
  const WindowPart message = peek_message();
  StreamRange& range = parts.front().range;
  range = {message.range.get_end(), range.size - message.range.size};
  if (range.size == 0) parts.pop_front();
  return message;
}

void WindowBatch::count_messages(int world_rank) {
  for (const WindowPart& part : parts) {
    message_counts[part.window_index] = static_cast<std::int32_t>((part.range.size - 1) / max_message_data_size + 1);
  }
  for (int index = 0; index < std::ssize(staged_messages); ++index) {
    if (get_aggregator(index) == world_rank) continue;
    for (auto messages = get_staged_messages(index); !messages.empty(); take_joined_messages(messages)) {
      ++message_counts[index];
    }
  }
}

std::span<const MutableByteView> take_joined_messages(std::span<const MutableByteView>& messages) {
  std::size_t count = 0;
  for (std::int64_t size = 0; count < messages.size() && (size += std::ssize(messages[count])) <= kMaxMessageSize;) {
    ++count;
  }
  return std::exchange(messages, messages.subspan(count)).first(count);
}

}  // namespace libra::io
