#include "membership/logical_placement.h"

#include "membership/survivor_placement.h"

namespace libra::membership {

bool are_nodes_whole(const Placement& nodes, const Placement& hosts) {
  if (nodes.get_rank_count() != hosts.get_rank_count()) return false;
  for (int index = 0; index < hosts.get_node_count(); ++index) {
    const int first_rank = hosts.get_first_rank(index);
    if (nodes.get_first_rank(nodes.get_node_index(first_rank)) != first_rank) return false;
  }
  return true;
}

// Whole nodes move as single ranks do after the loss of a host, so that few shards move.
std::optional<Placement> place_logical_nodes(const Placement& nodes, int host_count,
                                             const std::map<int, int>& capacities) {
  const int node_count = nodes.get_node_count();
  const int present_count = static_cast<int>(capacities.size());
  LIBRA_ASSERT(present_count <= node_count);
  if (present_count == 0) return std::nullopt;
  int max_rank_count = 1;
  for (int index = 0; index < node_count; ++index)
    max_rank_count = std::max(max_rank_count, nodes.get_local_rank_count(index));
  std::map<int, int> node_capacities;
  for (const auto& [number, capacity] : capacities) node_capacities[number] = capacity / max_rank_count;
  const std::optional<Placement> hosts =
      node_count < host_count ? Placement::create_even(node_count, present_count)
                              : place_on_survivors(Placement::create_even(node_count, host_count), node_capacities);
  if (!hosts) return std::nullopt;
  std::vector<int> rank_counts(present_count);
  for (int index = 0; index < node_count; ++index)
    rank_counts[hosts->get_node_index(index)] += nodes.get_local_rank_count(index);
  return Placement(rank_counts);
}

}  // namespace libra::membership
