// Spreads a large batch over several threads. Each lane takes a range of this node's ranks through all stages, with
// links and a fragment set of its own, so no block passes from one core to another (journal/save-pipeline.md).
//
// Invariant: a lane changes only temporary files. The protocols' thread syncs and publishes them.
#pragma once

#include <deque>

#include "storage/transfer_lane.h"

namespace libra::storage {

// Use it on the protocols' thread. A lane count of 1 stands for the main lane, which runs there.
class LaneGroup {
 public:
  LaneGroup(const Environment& environment, NodeStore& store, TransferLane& main_lane)
      : environment_(environment), store_(store), main_lane_(main_lane) {}

  // The number of lanes that pays for this node's shards of `byte_count` bytes.
  int select_lane_count(std::uint64_t byte_count) const;
  // Prepares up to `lane_count` lanes for a save of this or another node, and returns their number.
  int prepare_lanes(int lane_count);
  // As FragmentSender::start_batch. This node and the holders have prepared `max_lane_count` lanes.
  void start_batch(ShardBatch batch, const std::vector<std::uint64_t>& shard_sizes, int max_lane_count,
                   FragmentSender::ReportHandler handler);
  // Of all lanes.
  void set_pace(Pace pace);
  // As Scheduler::post_task, but not while this node is paused.
  void post_paced_task(std::function<void()> task) { main_lane_.flow.post_paced_task(std::move(task)); }

 private:
  struct Lane {
    std::optional<Environment> environment;
    std::optional<TransferLane> transfers;
  };

  bool start_lane();
  void post_pace(Lane& lane) const;

  const Environment& environment_;
  NodeStore& store_;
  TransferLane& main_lane_;
  std::deque<Lane> lanes_;
};

}  // namespace libra::storage
