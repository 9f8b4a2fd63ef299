// How a rank gets the connections of its direct links. Its agent makes and authenticates them and passes the sockets
// on, so a rank has no listening port and never sees the job key.
//
// The rank opens a control socket for these messages alone by attaching it to a message of ControlService::kLink.
#pragma once

#include <variant>

#include "fabric/endpoint.h"
#include "network/channel.h"
#include "network/frame.h"

namespace libra {

// From the rank. The agent keeps trying until it succeeds or gets another request for the same peer.
struct ConnectionRequest {
  static constexpr std::uint64_t kCancellation = 0;

  int peer_rank = 0;
  std::uint64_t generation = kCancellation;
  double blocked_time_s = 0;  // If positive, the message only reports that the network blocks the link.

  LIBRA_FIELDS(peer_rank, generation, blocked_time_s)
};

// From the rank: why its links stay on TCP. An empty text means that the host has no provider.
struct FabricError {
  std::string text;

  LIBRA_FIELDS(text)
};

// From the rank: its present endpoint has carried the first bytes.
struct FabricUse {
  LIBRA_FIELDS()
};

// From the agent, whichever end asked for the connection. The socket is the attachment.
struct ConnectionHandover {
  ConnectionIdentity identity;
  SessionKeys keys;

  LIBRA_FIELDS(identity, keys)
};

using BrokerRequest = std::variant<ConnectionRequest, FabricError, FabricUse>;
// The settings are the first message on each socket.
using BrokerReply = std::variant<ConnectionHandover, fabric::EndpointSettings>;

}  // namespace libra
