#include "membership/survivor_placement.h"

#include <cstdlib>

namespace libra::membership {
namespace {

struct Survivor {
  int node_index;
  int rank_count;
  int max_rank_count;
  int limit;
};

// Raises the limits by half of each node's own ranks until all ranks fit. Returns false if they never do.
bool raise_limits(std::vector<Survivor>& survivors, int rank_count) {
  for (std::int64_t half_count = 3;; ++half_count) {
    std::int64_t total = 0;
    bool can_rise = false;
    for (Survivor& survivor : survivors) {
      survivor.limit = std::min<std::int64_t>((survivor.rank_count * half_count + 1) / 2, survivor.max_rank_count);
      total += survivor.limit;
      can_rise |= survivor.limit < survivor.max_rank_count;
    }
    if (total >= rank_count || !can_rise) return total >= rank_count;
  }
}

}  // namespace

std::optional<Placement> place_on_survivors(const Placement& placement, const std::map<int, int>& capacities) {
  std::vector<Survivor> survivors;
  for (const auto& [node_index, capacity] : capacities) {
    const int rank_count = placement.get_local_rank_count(node_index);
    survivors.push_back({node_index, rank_count, std::max(capacity, rank_count)});
  }
  if (!raise_limits(survivors, placement.get_rank_count())) return std::nullopt;
  for (int lost_index = 0; lost_index < placement.get_node_count(); ++lost_index) {
    if (capacities.contains(lost_index)) continue;
    const auto get_cost = [&](const Survivor& survivor) {
      return std::tuple(survivor.rank_count == survivor.limit, std::abs(survivor.node_index - lost_index),
                        survivor.rank_count);
    };
    for (int count = placement.get_local_rank_count(lost_index); count > 0; --count)
      ++std::ranges::min_element(survivors, {}, get_cost)->rank_count;
  }
  std::vector<int> rank_counts(survivors.size());
  std::ranges::transform(survivors, rank_counts.begin(), &Survivor::rank_count);
  return Placement(rank_counts);
}

}  // namespace libra::membership
