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

template <typename Loads>
void merge_loads(Loads& loads, const Loads& other, std::size_t max_listed_count) {
  for (const auto& [busy_percent, count] : other.node_counts) loads.node_counts[busy_percent] += count;
  auto& nodes = loads.busiest_nodes;
  nodes.insert(nodes.end(), other.busiest_nodes.begin(), other.busiest_nodes.end());
  std::ranges::stable_sort(nodes, std::greater(), [](const auto& node) { return node.busy_percent; });
  nodes.resize(std::min(nodes.size(), max_listed_count));
}

}  // namespace

void ProgressSummary::merge(const ProgressSummary& other) {
  merge_stall(window_stall, other.window_stall);
  merge_stall(timeout_stall, other.timeout_stall);
  merge_loads(*this, other, kMaxBusiestNodeCount);
  merge_loads(recent_loads, other.recent_loads, kMaxRecentLoadCount);
}

std::optional<int> find_median(const std::map<int, int>& node_counts, int node_count) {
  std::optional<int> median;
  int total = 0;
  for (const auto& [busy_percent, count] : node_counts) {
    total += count;
    if (!median && 2 * total >= node_count) median = busy_percent;
  }
  return total == node_count ? median : std::nullopt;
}

}  // namespace libra
