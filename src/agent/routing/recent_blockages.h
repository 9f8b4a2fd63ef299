#pragma once

#include <atomic>
#include <vector>

#include "agent/routing/link_activity.h"

namespace libra {

// The nodes to which the network has recently blocked a link. Thread-safe.
//
// In a large job only these data links get heartbeats. Heartbeats on all that are in use would take half of a core
// from a node that gathers from 500 others. A cut of a single link is then reported about 3.5 s later
// (journal/large-gathers.md).
class RecentBlockages {
 public:
  static constexpr int kMinLargeJobNodeCount = 65;
  static constexpr Duration kLifetime = LinkActivity::kIdlePeriodCount * LinkActivity::kPeriod;

  explicit RecentBlockages(std::size_t node_count) : expiry_times_(node_count) {}

  void record_blockage(int node_index, TimePoint now) { expiry_times_.at(node_index) = now + kLifetime; }

  std::vector<int> list_nodes(TimePoint now) const {
    std::vector<int> node_indices;
    for (int node_index = 0; node_index < std::ssize(expiry_times_); ++node_index) {
      if (now < expiry_times_[node_index].load()) node_indices.push_back(node_index);
    }
    return node_indices;
  }

 private:
  std::vector<std::atomic<TimePoint>> expiry_times_;  // by node index
};

}  // namespace libra
