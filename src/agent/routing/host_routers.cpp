#include "agent/routing/host_routers.h"

namespace libra {

void HostRouters::start_threads(const std::vector<RouterState>& states) {
  const std::vector<NodeSegment>& nodes = segments_.get_nodes();
  const Placement& node_placement = nodes.front().get_configuration().placement;
  if (node_placement.get_node_count() == 1) return;
  LinkSetConfig links = links_;
  links.node_addresses.clear();
  for (int node_index = 0; node_index < node_placement.get_node_count(); ++node_index) {
    const int first_rank = node_placement.get_first_rank(node_index);
    agent_indices_.push_back(segments_.get_configuration().placement.get_node_index(first_rank));
    links.node_addresses.push_back(links_.node_addresses[agent_indices_.back()]);
  }
  links.on_blocked = [this](int peer_index, Duration blocked_time) {
    if (agent_indices_[peer_index] != links_.node_index) links_.on_blocked(agent_indices_[peer_index], blocked_time);
  };
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    links.node_index = nodes[index].get_configuration().node_index;
    routers_.emplace_back(nodes[index], links, states.empty() ? nullptr : &states[index]);
  }
}

std::vector<int> HostRouters::list_linked_agents() const {
  std::vector<int> agent_indices;
  for (const DataRouter& router : routers_) {
    for (const int node_index : router.list_linked_nodes()) {
      if (agent_indices_[node_index] != links_.node_index) agent_indices.push_back(agent_indices_[node_index]);
    }
  }
  return agent_indices;
}

}  // namespace libra
