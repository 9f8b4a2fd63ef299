#include "storage/lane_group.h"

#include <algorithm>
#include <numeric>

namespace libra::storage {
namespace {

// Bounds the connections, the files and the buffers of all lanes together.
constexpr int kMaxFragmentCountPerNode = 80;

// Returns the end of each lane's range of shards. The ranges have about equal sizes, and none is empty.
std::vector<int> split_shards(const std::vector<std::uint64_t>& sizes, int lane_count) {
  const std::uint64_t lane_size = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}) / lane_count + 1;
  std::map<std::uint64_t, int> ends;  // by the lane that has the middle of a shard
  std::uint64_t offset = 0;
  for (int index = 0; index < std::ssize(sizes); offset += sizes[index++])
    ends[(offset + sizes[index] / 2) / lane_size] = index + 1;
  std::vector<int> end_indices(ends.size());
  std::ranges::transform(ends, end_indices.begin(), [](const auto& entry) { return entry.second; });
  return end_indices;
}

}  // namespace

// Further lanes are useless unless the largest one gets fewer ranks.
int LaneGroup::select_lane_count(std::uint64_t byte_count) const {
  const NodeOptions& options = environment_.options;
  const std::uint64_t holder_count = options.get_layout().list_holders(options.node_index).size();
  const std::uint64_t max_count =
      std::min({byte_count / options.min_lane_size, kMaxFragmentCountPerNode / (holder_count + 1),
                static_cast<std::uint64_t>(environment_.scheduler.get_thread_count())});
  const int rank_count = options.get_end_rank() - options.get_first_rank();
  const int lane_rank_count = (rank_count - 1) / std::max(1, static_cast<int>(max_count)) + 1;
  return (rank_count - 1) / lane_rank_count + 1;
}

// After an error the main lane repeats these operations, and reports it.
int LaneGroup::prepare_lanes(int lane_count) {
  lane_count = std::min(lane_count, environment_.scheduler.get_thread_count());
  if (lane_count <= 1 || environment_.lane_provider == nullptr ||
      capture_failure([this] { store_.prepare_for_files(); }))
    return 1;
  while (std::ssize(lanes_) < lane_count && start_lane()) continue;
  return std::clamp(static_cast<int>(lanes_.size()), 1, lane_count);
}

// No message arrives before prepare_lanes() has returned.
bool LaneGroup::start_lane() {
  Lane& lane = lanes_.emplace_back();
  const auto transport = environment_.lane_provider->start_lane([&lane](int source, ByteView message) {
    const auto header = codec::read_new_value<PeerHeader>(message);
    if (!lane.transfers->handle_message(source, header, message))
      throw_error(ErrorClass::kInternal, "node {} sent a message of type {} to a lane", source, header.index());
  });
  if (!transport) {
    lanes_.pop_back();
    return false;
  }
  lane.environment.emplace(
      Environment{environment_.disk, transport->network, transport->scheduler, environment_.options});
  lane.environment->options.window_size /= 2;
  lane.transfers.emplace(*lane.environment, main_lane_);
  post_pace(lane);
  return true;
}

void LaneGroup::start_batch(ShardBatch batch, const std::vector<std::uint64_t>& shard_sizes, int max_lane_count,
                            FragmentSender::ReportHandler handler) {
  const std::uint64_t byte_count = std::accumulate(shard_sizes.begin(), shard_sizes.end(), std::uint64_t{0});
  const std::vector<int> end_indices =
      split_shards(shard_sizes, std::min(max_lane_count, select_lane_count(byte_count)));
  if (end_indices.size() <= 1) return main_lane_.sender.start_batch(std::move(batch), std::move(handler));
  struct Join {
    std::size_t open_count;
    FragmentSender::ReportHandler handler;
    BatchReport report;
  };
  const auto handle_report =
      [this, join = std::make_shared<Join>(Join{end_indices.size(), std::move(handler)})](BatchReport report) {
        environment_.scheduler.post_task([join, report = std::move(report)] {
          merge(join->report, report);
          if (--join->open_count == 0) std::exchange(join->handler, nullptr)(std::move(join->report));
        });
      };
  const auto shards = std::exchange(batch.shards, {});
  for (const int end_index : end_indices) {
    batch.shards.assign(shards.begin() + batch.first_local_index, shards.begin() + end_index);
    Lane& lane = lanes_.at(batch.lane_index);
    lane.environment->scheduler.post_task([&lane, batch, handle_report]() mutable {
      lane.transfers->sender.start_batch(std::move(batch), handle_report);
    });
    batch.first_local_index = end_index;
    ++batch.lane_index;
  }
}

void LaneGroup::set_pace(Pace pace) {
  main_lane_.set_pace(pace);
  for (Lane& lane : lanes_) post_pace(lane);
}

void LaneGroup::post_pace(Lane& lane) const {
  lane.environment->scheduler.post_task([&lane, pace = main_lane_.flow.get_pace()] { lane.transfers->set_pace(pace); });
}

}  // namespace libra::storage
