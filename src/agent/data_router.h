// The agent's data thread. It forwards packets between the mailboxes of this node and the links to other nodes, and
// answers clearances for staged messages, so that transfers advance while ranks compute.
#pragma once

#include <memory>
#include <vector>

#include "network/link_set.h"
#include "transport/node_segment.h"

namespace libra {

class DataRouter {
 public:
  // Starts the thread. The plane of `links` is set here. `segment` and the listener outlive the router.
  DataRouter(const NodeSegment& segment, const LinkSetConfig& links);
  // Discards undelivered packets. Other nodes may need the last packets of ranks that have exited, so destroy the
  // router only once the attempt has ended on every node.
  ~DataRouter();

  // Thread-safe.
  std::vector<int> list_linked_nodes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
