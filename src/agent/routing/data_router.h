// The agent's data thread. It forwards packets between the mailboxes of this node and the links to other nodes, and
// answers clearances for staged messages, so that transfers advance while ranks compute.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <vector>

#include "network/link_set.h"
#include "transport/delivery_queue.h"

namespace libra {

// All that the data thread holds outside the segment.
struct RouterState {
  PortState port;
  DeliveryQueue::State deliveries;
  std::map<int, LinkState> links;
  std::vector<int> nodes_with_direct_links;

  LIBRA_FIELDS(port, deliveries, links, nodes_with_direct_links)
};

class DataRouter {
 public:
  // The thread continues when this is destroyed, which must precede the destruction of the router.
  class Pause {
   public:
    explicit Pause(std::promise<bool> should_end)
        : should_end_(std::make_unique<std::promise<bool>>(std::move(should_end))) {}
    Pause(Pause&&) = default;
    ~Pause() { should_end_ ? should_end_->set_value(false) : void(); }

    // The thread ends instead, so the segment keeps matching the state from the pause.
    void end_thread() { should_end_ ? std::exchange(should_end_, nullptr)->set_value(true) : void(); }

   private:
    std::unique_ptr<std::promise<bool>> should_end_;
  };

  // Starts the thread. The plane of `links` is set here. `segment` and the listener outlive the router.
  // `state` is that of the image which the segment comes from, or null.
  DataRouter(const NodeSegment& segment, const LinkSetConfig& links, const RouterState* state);
  // Discards undelivered packets. Other nodes may need the last packets of ranks that have exited, so destroy the
  // router only once the attempt has ended on every node.
  ~DataRouter();

  // Makes the thread wait between two events, and touch neither the segment nor a link. `on_paused` runs on it.
  [[nodiscard]] Pause pause(std::function<void(RouterState)> on_paused);

  // Leaves out the links that are idle; see LinkActivity. Thread-safe.
  std::vector<int> list_linked_nodes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
