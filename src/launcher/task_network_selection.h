// Runs the NetworkSelector for tasks that a PMI launcher has started. Node 0 decides, and the nodes meet at PMI
// barriers. Without a faster candidate on node 0, it costs each task one request.
#pragma once

#include "agent/agent.h"
#include "launcher/network_options.h"
#include "launcher/pmi_client.h"

namespace libra {

// Node 0 calls it before a barrier.
void announce_network_selection(PmiClient& pmi, const NetworkOptions& options, int node_count,
                                const AgentOptions& agent);

// After that barrier, the first task of each node calls the former, and every other task the latter. The former moves
// the agent's address and its rendezvous address to the selected network.
void select_task_network(PmiClient& pmi, const NetworkOptions& options, int node_count, AgentOptions& agent);
void wait_for_network_selection(PmiClient& pmi);

}  // namespace libra
