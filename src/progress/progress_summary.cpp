#include "progress/progress_summary.h"

#include <algorithm>

namespace libra {
namespace {

constexpr std::size_t kMaxBusiestNodeCount = 8;

void merge_stall(StallSummary& stall, const StallSummary& other) {
  stall.blocked_count += other.blocked_count;
  stall.absent_ranks.insert(stall.absent_ranks.end(), other.absent_ranks.begin(), other.absent_ranks.end());
  std::ranges::sort(stall.absent_ranks);
  stall.absent_ranks.resize(std::min(stall.absent_ranks.size(), kMaxListedRankCount));
}

}  // namespace

void ProgressSummary::merge(const ProgressSummary& other) {
  merge_stall(window_stall, other.window_stall);
  merge_stall(timeout_stall, other.timeout_stall);
  for (const auto& [busy_percent, count] : other.node_counts) node_counts[busy_percent] += count;
  busiest_nodes.insert(busiest_nodes.end(), other.busiest_nodes.begin(), other.busiest_nodes.end());
  std::ranges::stable_sort(busiest_nodes, std::greater(), &NodeLoad::busy_percent);
  busiest_nodes.resize(std::min(busiest_nodes.size(), kMaxBusiestNodeCount));
}

std::optional<int> ProgressSummary::find_median_busy_percent(int node_count) const {
  std::optional<int> median;
  int total = 0;
  for (const auto& [busy_percent, count] : node_counts) {
    total += count;
    if (!median && 2 * total >= node_count) median = busy_percent;
  }
  return total == node_count ? median : std::nullopt;
}

}  // namespace libra
