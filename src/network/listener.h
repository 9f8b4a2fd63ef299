// The one TCP port of an agent. It authenticates each connection, then hands it to the Mesh or LinkSet of its
// channel, on that object's own loop. A connection for a channel that does not exist yet waits for it briefly.
//
// Unauthenticated connections are bounded in number and age and are evicted first, so they cannot exclude an agent.
#pragma once

#include <functional>
#include <memory>

#include "network/channel.h"
#include "network/event_loop.h"
#include "network/job_key.h"
#include "network/socket.h"

namespace libra {

struct Connection;

class Listener {
 public:
  using ConnectionHandler = std::function<void(Connection connection)>;
  using Destination = std::pair<Channel, std::optional<int>>;  // with the node index

  // Receives the connections of one channel while it exists. Create and destroy it on the thread of `loop`, which
  // may differ from the listener's. The listener outlives it.
  class Subscription {
   public:
    // With `node_index` it gets only the connections to that node, so that an agent can run several.
    Subscription(Listener& listener, const Channel& channel, EventLoop& loop, ConnectionHandler handler,
                 std::optional<int> node_index = {});
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription();

   private:
    Listener& listener_;
    Destination destination_;
    std::shared_ptr<ConnectionHandler> handler_;
  };

  // `socket` comes from open_listening_socket, possibly in a parent process.
  Listener(EventLoop& loop, const JobKey& key, FileDescriptor socket);
  ~Listener();

  // The bound address, with the selected port. Both getters are thread-safe.
  const Address& get_address() const;
  const JobKey& get_key() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
