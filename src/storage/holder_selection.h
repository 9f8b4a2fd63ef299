// Leaves the busiest nodes out as holders of a paced save, since half of a node's share of a save is to receive.
//
// A sender asks its holders for their loads, and cuts its shards into one data fragment fewer for each that it skips.
// The parity count and the group stay the same, so the checkpoint survives the same losses. Skipping two of nine
// holders costs 4% more bytes. journal/save-pacing.md has the measurements.
#pragma once

#include "storage/lane_group.h"

namespace libra::storage {

// Returns FragmentSet::holder_positions. `busy_percents` is by position in RedundancyLayout::list_holders(), and
// `data_count` is the layout's.
HolderPositions select_holder_positions(int own_busy_percent, const std::vector<int>& busy_percents, int data_count);

// How this node sends the fragments of one save.
struct HolderSelection {
  HolderPositions positions;
  int lane_count = 1;  // that this node and all holders have prepared
};

class HolderSelector {
 public:
  using SelectionHandler = std::function<void(HolderSelection)>;

  HolderSelector(const Environment& environment, LaneGroup& lanes);

  // For shards of `byte_count` bytes in all. `handler` may run from this call.
  void select_holders(std::uint64_t byte_count, SelectionHandler handler);
  // The same for a repair, which skips no holder.
  void select_lanes(std::uint64_t byte_count, const std::function<void(int lane_count)>& handler);
  // From now on no holder is skipped. Skipping makes the use of disk space uneven.
  void disable_skipping() { may_skip_ = false; }

  void handle_request(int source, const LoadRequest& request);
  void handle_reply(int source, const LoadReply& reply);

 private:
  const Environment& environment_;
  LaneGroup& lanes_;
  const std::vector<int> holders_;
  bool may_skip_;
  std::map<int, int> busy_percents_;  // by node index
  int lane_count_ = 1;
  SelectionHandler handler_;
};

}  // namespace libra::storage
