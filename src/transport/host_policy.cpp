#include "transport/host_policy.h"

#include "transport/node_segment.h"

namespace libra {
namespace {

bool is_oversubscribed(const NodeConfiguration& node, const HostLoad& load) {
  // The agent of a one-node job has no data thread.
  const int idle_process_count = node.placement.get_node_count() == 1 ? 1 : 0;
  return load.process_count - idle_process_count > load.usable_core_count;
}

// An agent joins the packets of its ranks into few writes, which is worth more than its hop if the ranks share cores.
bool should_use_direct_links(const NodeConfiguration& node, const HostLoad& load) {
  if (node.placement.get_node_count() == 1) return false;
  if (node.network_mode != NetworkMode::kAuto) return node.network_mode == NetworkMode::kDirect;
  return load.rank_count <= load.usable_core_count;
}

WaitPolicy compute_wait_policy(const NodeConfiguration& node, const HostLoad& load, const ProtocolPolicy& protocol) {
  const Placement& placement = node.placement;
  const int busy_process_count = protocol.uses_direct_links ? load.rank_count : load.process_count;
  const bool has_other_hosts = load.process_count < placement.get_rank_count() + placement.get_node_count();
  return {.usable_core_count = load.usable_core_count,
          .busy_process_count = busy_process_count,
          .is_oversubscribed = is_oversubscribed(node, load),
          .is_heavily_oversubscribed = busy_process_count >= 2 * load.usable_core_count,
          .is_overloaded_cluster_host = has_other_hosts && load.process_count >= 2 * load.usable_core_count,
          .is_only_node_in_job = placement.get_node_count() == 1,
          .is_only_node_on_host = load.process_count == placement.get_local_rank_count(node.node_index) + 1,
          .has_other_hosts = has_other_hosts};
}

}  // namespace

HostPolicy compute_host_policy(const NodeConfiguration& node, const HostLoad& initial_load,
                               const HostLoad& present_load) {
  const ProtocolPolicy protocol{is_oversubscribed(node, initial_load), should_use_direct_links(node, initial_load)};
  return {protocol, compute_wait_policy(node, present_load, protocol)};
}

}  // namespace libra
