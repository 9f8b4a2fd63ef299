// Best-effort, authenticated messages between agents by address, independent of job id and epoch.
//
// A message arrives intact and at most once, or is lost: when its connection breaks, when it has waited 5 s for a
// connection, or when 8 MiB are queued for its destination. Messages can be reordered across a reconnection.
// Connections are made on demand, retried at least every 0.4 s, and replaced when TCP backs off during a cut.
// Create, use and destroy a Mesh on the thread of its loop. A listener has at most one.
#pragma once

#include <functional>
#include <memory>

#include "network/channel.h"
#include "network/event_loop.h"
#include "network/listener.h"

namespace libra {

class Mesh {
 public:
  // Handlers run from the loop, never from send(). They may call send(), but must not destroy the mesh.
  struct Handlers {
    // `source` is the sender's `advertised_address`. `message` is valid during the call.
    std::function<void(const Address& source, ByteView message)> on_message;
    // Optional. Runs for each failed connection attempt.
    std::function<void(const Address& destination, ConnectError error)> on_connect_error;
  };

  // Peers reach `listener` at `advertised_address`.
  Mesh(EventLoop& loop, Listener& listener, const Address& advertised_address, Handlers handlers);
  ~Mesh();

  // Writes `message`, at most kMaxMessageSize bytes, or queues it. Never blocks. `destination` may be this agent.
  void send(const Address& destination, ByteView message);

  // Counts as a use of the connection to `destination`, if there is one. TCP keepalives then keep its route open.
  void keep_open(const Address& destination);

  // Returns whether the kernel has accepted every queued message, except those for destinations whose last connection
  // attempt failed. An agent waits briefly for this before it exits.
  bool is_flushed() const;

  // Keeps incoming connections however long they are silent. Only for a mesh with few peers.
  void disable_receiver_expiry();

  // Returns whether `peer` has closed its connection in order within the last few seconds. A mesh resets the
  // connections that it gives up, and so does a firewall, so this happens only when the peer's process ends.
  bool has_peer_closed(const Address& peer) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
