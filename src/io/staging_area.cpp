#include "io/staging_area.h"

#include <algorithm>

#include "base/capture_error.h"
#include "collective/plan.h"
#include "io/block_message.h"
#include "p2p/engine.h"
#include "transport/agent_connection.h"
#include "transport/shared_ranges.h"

namespace libra::io {
namespace {

constexpr int kSlabsPerRank = 2;
// The sum of one slab of each rank.
constexpr std::int64_t kNodeSlabSize = 128 * kMiB;
constexpr std::int64_t kSlabSizeUnit = 64 * kKiB;
constexpr std::int64_t kMaxSlabSize = 4 * kMiB;
constexpr int kMaxForwarderCount = 8;

// The index of a slab follows its messages.
struct IndexEntry {
  std::uint32_t window_index;
  std::uint32_t offset;
  std::uint32_t size;
};

bool are_slabs_in_use = false;

const NodeSegment& get_segment(const Communicator& communicator) {
  return communicator.get_engine().get_agent_connection().get_segment();
}

std::int64_t compute_slab_size(const NodeSegment& segment) {
  return std::min(round_up(kNodeSlabSize / segment.get_local_rank_count(), kSlabSizeUnit), kMaxSlabSize);
}

std::byte* map_slabs(const NodeSegment& segment) {
  const std::size_t size = compute_slab_size(segment) * kSlabsPerRank * segment.get_local_rank_count();
  static const auto* const mapping =
      new MemoryMapping(segment.get_memory_descriptor(), reserve_staging_range(segment, size), size);
  return mapping->get_bytes().data();
}

}  // namespace

struct alignas(kCacheLineSize) StagingArea::SlabHeader {
  // The library context of the communicator whose batch is in the slab, or 0. Only its members read the rest.
  std::atomic<ContextId> context;
  std::uint32_t index_offset;
  std::uint32_t message_count;
};

int count_node_members(Communicator& communicator) {
  return get_cached_plan(communicator).get_hierarchy().get_node_positions().get_size();
}

std::unique_ptr<StagingArea> StagingArea::try_create(Communicator& communicator) {
  std::byte* slabs = nullptr;
  if (capture_error([&] { slabs = map_slabs(get_segment(communicator)); })) return nullptr;
  return std::make_unique<StagingArea>(communicator, slabs);
}

StagingArea::StagingArea(Communicator& communicator, std::byte* slabs)
    : communicator_(communicator),
      segment_(get_segment(communicator)),
      slabs_(slabs),
      slab_size_(compute_slab_size(segment_)) {}

StagingArea::~StagingArea() {
  if (!owns_slabs_) return;
  for (int index = 0; index < kSlabsPerRank; ++index)
    get_slab(communicator_.get_engine().get_rank(), index).context = 0;
  are_slabs_in_use = false;
}

StagingArea::SlabHeader& StagingArea::get_slab(int world_rank, int slab_index) const {
  const std::int64_t index = std::int64_t{segment_.get_local_index(world_rank)} * kSlabsPerRank + slab_index;
  return *reinterpret_cast<SlabHeader*>(slabs_ + index * slab_size_);
}

void StagingArea::stage_parts(const Transfer& transfer, WindowBatch& batch, bool is_enabled) {
  slab_index_ = (slab_index_ + 1) % kSlabsPerRank;
  if (is_enabled && !owns_slabs_) owns_slabs_ = !std::exchange(are_slabs_in_use, true);
  if (!owns_slabs_) return;
  SlabHeader& header = get_slab(communicator_.get_engine().get_rank(), slab_index_);
  auto* const slab = reinterpret_cast<std::byte*>(&header);
  std::vector<IndexEntry> index;
  std::int64_t used_size = sizeof header;
  while (!batch.parts.empty()) {
    const std::int64_t index_size = (std::ssize(index) + 1) * std::int64_t{sizeof(IndexEntry)};
    const std::int64_t max_size = compute_max_message_size(*transfer.view, batch.peek_message().range.size);
    if (used_size + max_size + index_size > slab_size_) break;
    const WindowPart part = batch.take_message();
    const std::int64_t size =
        encode_write(transfer, part.range, batch.get_window_offset(part.window_index), slab + used_size);
    index.push_back({static_cast<std::uint32_t>(part.window_index), static_cast<std::uint32_t>(used_size),
                     static_cast<std::uint32_t>(size)});
    used_size += size;
  }
  std::ranges::copy(index, reinterpret_cast<IndexEntry*>(slab + used_size));
  header.index_offset = static_cast<std::uint32_t>(used_size);
  header.message_count = static_cast<std::uint32_t>(index.size());
  header.context = communicator_.get_library_context();
}

// The forwarders lie between the node's aggregators, and each serves a fixed set of those on other nodes.
bool StagingArea::is_collector(int aggregator_index, int aggregator_rank) const {
  const int local_index = segment_.get_local_index(aggregator_rank);
  if (local_index >= 0 && local_index < segment_.get_local_rank_count())
    return aggregator_rank == communicator_.get_engine().get_rank();
  const Hierarchy& hierarchy = get_cached_plan(communicator_).get_hierarchy();
  const Interval positions = hierarchy.get_node_positions();
  const int count = std::min(kMaxForwarderCount, positions.get_size());
  return hierarchy.get_position() == positions.end - 1 - aggregator_index % count * positions.get_size() / count;
}

void StagingArea::collect_messages(WindowBatch& batch) const {
  std::vector<bool> is_collected(batch.get_window_count());
  for (int index = 0; index < batch.get_window_count(); ++index) {
    is_collected[index] = is_collector(batch.get_aggregator_index(index), batch.get_aggregator(index));
  }
  if (std::ranges::find(is_collected, true) == is_collected.end()) return;
  batch.staged_messages.resize(batch.get_window_count());
  const Plan& plan = get_cached_plan(communicator_);
  const Interval positions = plan.get_hierarchy().get_node_positions();
  for (int position = positions.begin; position < positions.end; ++position) {
    SlabHeader& header = get_slab(communicator_.get_peer_world_rank(plan.get_order().get_rank(position)), slab_index_);
    if (header.context != communicator_.get_library_context()) continue;
    auto* const slab = reinterpret_cast<std::byte*>(&header);
    for (const IndexEntry& entry :
         std::span(reinterpret_cast<const IndexEntry*>(slab + header.index_offset), header.message_count)) {
      if (is_collected[entry.window_index])
        batch.staged_messages[entry.window_index].emplace_back(slab + entry.offset, entry.size);
    }
  }
}

}  // namespace libra::io
