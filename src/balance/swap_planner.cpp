#include "balance/swap_planner.h"

#include <algorithm>
#include <map>

namespace libra {

std::vector<CoreSwap> SwapPlanner::plan_swaps(std::vector<RankPlacement> ranks) {
  std::ranges::sort(ranks, {}, &RankPlacement::core);
  std::map<int, std::vector<RankPlacement>> numa_nodes;
  for (const RankPlacement& rank : ranks) {
    if (std::ranges::equal_range(ranks, rank.core, {}, &RankPlacement::core).size() == 1)
      numa_nodes[rank.numa_node].push_back(rank);
  }
  std::vector<CoreSwap> swaps;
  for (auto& [numa_node, members] : numa_nodes) {
    const auto first_pull = std::ssize(swaps);
    if (should_pull_) plan_pulls(members, swaps);
    std::erase_if(members, [&](const RankPlacement& rank) {
      const auto is_source = [&](const CoreSwap& swap) { return swap.second.core == rank.core; };
      return fast_cores_.contains(rank.core) || (should_pull_ && !rank.is_computing) ||
             std::any_of(swaps.begin() + first_pull, swaps.end(), is_source);
    });
    if (should_rotate_) plan_rotation(members, swaps);
  }
  ++round_number_;
  return swaps;
}

void SwapPlanner::plan_pulls(std::span<const RankPlacement> ranks, std::vector<CoreSwap>& swaps) {
  const auto computing_count = std::ranges::count_if(ranks, &RankPlacement::is_computing);
  const bool is_between_phases = computing_count == 0 || computing_count == std::ssize(ranks);
  std::vector<RankPlacement> late_ranks;
  for (const RankPlacement& rank : ranks) {
    if (is_between_phases) fast_cores_.erase(rank.core);
    if (rank.is_computing) {
      busy_cores_.insert(rank.core);
      if (!fast_cores_.contains(rank.core)) late_ranks.push_back(rank);
    } else if (busy_cores_.erase(rank.core) > 0 && !is_between_phases) {
      fast_cores_.insert(rank.core);
    }
  }
  for (const RankPlacement& rank : ranks) {
    if (rank.is_computing || !fast_cores_.contains(rank.core) || late_ranks.empty()) continue;
    const auto late_rank = late_ranks.begin() + static_cast<std::ptrdiff_t>(round_number_ % late_ranks.size());
    swaps.push_back({rank, *late_rank});
    // The rank that waits there from now on has not finished on that core.
    busy_cores_.erase(late_rank->core);
    late_ranks.erase(late_rank);
  }
}

void SwapPlanner::plan_rotation(std::span<const RankPlacement> ranks, std::vector<CoreSwap>& swaps) const {
  const std::size_t end_index = ranks.size() - ranks.size() % 2;
  for (std::size_t index = round_number_ % 2; index < end_index; index += 2) {
    const RankPlacement& lower = ranks[index];
    const RankPlacement& upper = ranks[(index + 1) % ranks.size()];
    if (upper.is_computing) {
      swaps.push_back({lower, upper});
    } else if (lower.is_computing) {
      swaps.push_back({upper, lower});
    }
  }
}

}  // namespace libra
