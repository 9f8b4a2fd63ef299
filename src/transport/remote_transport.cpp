#include "transport/remote_transport.h"

#include "transport/agent_connection.h"
#include "transport/direct_router.h"

namespace libra {

std::unique_ptr<RemoteTransport> create_remote_transport(AgentConnection& connection, Port& port,
                                                         RemoteTransport::PacketHandler handler) {
  if (!connection.has_agent() || !connection.get_segment().get_host_policy().protocol.uses_direct_links) return nullptr;
  return std::make_unique<DirectRouter>(connection, port, std::move(handler));
}

}  // namespace libra
