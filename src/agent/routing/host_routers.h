#pragma once

#include <list>

#include "agent/routing/data_router.h"
#include "agent/routing/host_segments.h"

namespace libra {

// The data threads of an agent's logical nodes. Their links join logical nodes, and all else counts agents.
class HostRouters {
 public:
  HostRouters(const HostSegments& segments, const LinkSetConfig& links) : segments_(segments), links_(links) {}

  // `states` has one entry per segment, or none for new segments. A job of one logical node needs no thread.
  void start_threads(const std::vector<RouterState>& states = {});
  // In the order of the segments.
  std::list<DataRouter>& get_routers() { return routers_; }
  // The node indices of the other agents to which a link exists.
  std::vector<int> list_linked_agents() const;

 private:
  const HostSegments& segments_;
  const LinkSetConfig& links_;
  std::vector<int> agent_indices_;  // by logical node
  std::list<DataRouter> routers_;
};

}  // namespace libra
