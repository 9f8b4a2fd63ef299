// Where an agent listens, and which address it advertises.
#pragma once

#include "agent/agent.h"
#include "launcher/network_options.h"

namespace libra {

// Listens on loopback if `address` is a loopback address, and otherwise on every interface. Port 0 selects a free one.
Endpoint open_endpoint(const Address& address, const PortRange& ports = {});

// Applies --interface and --port-range. `route_address` is the address without them.
Endpoint open_agent_endpoint(const Address& route_address, const NetworkOptions& options);

// Resolves `rendezvous`, a list of HOST:PORT. The agent takes one of those ports if it belongs to this host and is
// free, and otherwise advertises the local address of its route to the rendezvous host. The launcher keeps the result
// open, which tells later ones that the port will stay taken.
FileDescriptor open_join_endpoint(AgentOptions& agent, const std::string& rendezvous, const NetworkOptions& options);

// Returns an address under which unknown hosts can probably reach this one, or loopback if there is none.
Address find_external_address();

// Returns the address of the host that started this process through srun or ssh, or else an address of this host.
Address find_launch_address();

// Returns an address under which the tasks that a foreign launcher has started on other hosts can reach this one.
Address find_task_address();

}  // namespace libra
