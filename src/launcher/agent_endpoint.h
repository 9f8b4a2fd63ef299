// Where an agent listens, and which address it advertises.
#pragma once

#include "agent/agent.h"

namespace libra {

// Listens on a free port: on loopback if `host` is a loopback address, and otherwise on every interface.
void open_agent_endpoint(AgentOptions& agent, const Address& host);

// Resolves `rendezvous`, a list of HOST:PORT. The agent takes one of those ports if it belongs to this host and is
// free, and otherwise advertises the local address of its route to the rendezvous host.
void open_join_endpoint(AgentOptions& agent, const std::string& rendezvous);

// Returns an address under which other hosts can reach this one, without knowing them; loopback if there is none.
Address find_external_address();

}  // namespace libra
