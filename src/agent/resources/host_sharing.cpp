#include "agent/resources/host_sharing.h"

#include "network/address.h"

namespace libra {

HostSharing compute_host_sharing(const Roster& roster, const Placement& placement, int node_index) {
  const Address own_address = resolve_address(roster.nodes[node_index].address);
  HostSharing sharing;
  for (int index = 0; index < placement.get_node_count(); ++index) {
    if (resolve_address(roster.nodes[index].address).host != own_address.host) continue;
    if (index == node_index) sharing.preceding_rank_count = sharing.rank_count;
    ++sharing.node_count;
    sharing.rank_count += placement.get_local_rank_count(index);
  }
  return sharing;
}

}  // namespace libra
