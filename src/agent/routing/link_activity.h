#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace libra {

// Which of a node's data links are in use, and so need heartbeats. One gather would otherwise leave its root's node
// with heartbeats to all others for the rest of the job. The data thread writes it, and any thread may read it.
class LinkActivity {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(5);
  // A link is idle after this many whole periods without use.
  static constexpr std::uint32_t kIdlePeriodCount = 4;

  explicit LinkActivity(int node_count) : links_(node_count) {}

  void start_next_period() { ++period_; }
  void record_use(int node_index) { links_[node_index].period.store(period_, std::memory_order_relaxed); }
  // The ranks' own links to that node bypass the data thread, so they count as always in use.
  void record_direct_link(int node_index) { links_[node_index].has_direct_link = true; }

  bool is_idle(int node_index) const {
    const Entry& link = links_[node_index];
    const std::uint32_t use_period = link.period;
    return !link.has_direct_link && period_ - use_period > kIdlePeriodCount;
  }

  std::vector<int> list_nodes_with_direct_links() const {
    std::vector<int> node_indices;
    for (int node_index = 0; node_index < std::ssize(links_); ++node_index) {
      if (links_[node_index].has_direct_link) node_indices.push_back(node_index);
    }
    return node_indices;
  }

 private:
  struct Entry {
    std::atomic<std::uint32_t> period;  // of the last use
    std::atomic<bool> has_direct_link;
  };

  std::vector<Entry> links_;  // by node index
  std::atomic<std::uint32_t> period_ = 0;
};

}  // namespace libra
