// Leaves the busiest nodes out as holders of a paced save, since half of a node's share of a save is to receive.
//
// A sender asks its holders for their loads, and cuts its shards into one data fragment fewer for each that it skips.
// The parity count and the group stay the same, so the checkpoint survives the same losses. Skipping two of nine
// holders costs 4% more bytes. journal/save-pacing.md has the measurements.
#pragma once

#include "storage/peer_messages.h"

namespace libra::storage {

// Returns FragmentSet::holder_positions. `busy_percents` is by position in RedundancyLayout::list_holders(), and
// `data_count` is the layout's.
HolderPositions select_holder_positions(int own_busy_percent, const std::vector<int>& busy_percents, int data_count);

class HolderSelector {
 public:
  using PositionHandler = std::function<void(HolderPositions)>;

  explicit HolderSelector(const Environment& environment);

  // `handler` may run from this call.
  void select_holders(PositionHandler handler);
  // From now on no holder is skipped. Skipping makes the use of disk space uneven.
  void disable() { is_enabled_ = false; }

  void handle_request(int source) const;
  void handle_reply(int source, const LoadReply& reply);

 private:
  const Environment& environment_;
  const std::vector<int> holders_;
  bool is_enabled_;
  std::map<int, int> busy_percents_;  // by node index
  PositionHandler handler_;
};

}  // namespace libra::storage
