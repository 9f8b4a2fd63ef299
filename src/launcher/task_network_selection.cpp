#include "launcher/task_network_selection.h"

#include <fcntl.h>

#include <cstdio>

#include "launcher/network_selector.h"
#include "network/mesh.h"

namespace libra {
namespace {

constexpr const char* kAnnouncementKey = "libra-selects";
constexpr Duration kProbePollInterval = std::chrono::milliseconds(10);

struct NodeDescription {
  std::string host_name;
  HostNetworks networks;

  LIBRA_FIELDS(host_name, networks)
};

// What node 0 publishes for each round.
struct Decision {
  std::optional<Subnet> subnet;
  bool is_complete = false;
  Address first_address;

  LIBRA_FIELDS(subnet, is_complete, first_address)
};

std::string format_node_key(int node_index) { return format_text("libra-networks-{}", node_index); }
std::string format_decision_key(int round) { return format_text("libra-decision-{}", round); }
std::string format_probe_key(int round, int node_index) { return format_text("libra-probe-{}-{}", round, node_index); }

NodeDescription get_description(PmiClient& pmi, int node_index) {
  return decode<NodeDescription>(pmi.get_bytes(format_node_key(node_index)));
}

// Returns whether the predecessor's probe has arrived.
bool exchange_probes(const AgentOptions& agent, const Subnet& subnet, const HostNetworks& successor) {
  EventLoop loop;
  Listener listener(loop, agent.key, FileDescriptor(::fcntl(agent.endpoint.socket.get(), F_DUPFD_CLOEXEC, 0)));
  const Bytes probe = encode(subnet);
  bool has_received = false;
  Mesh mesh(loop, listener, agent.endpoint.address,
            {[&](const Address&, ByteView message) { has_received |= std::ranges::equal(message, probe); }});
  mesh.send({find_interface(successor.interfaces, subnet)->address.host, successor.address.port}, probe);
  const TimePoint deadline = Clock::now() + NetworkSelector::kProbeTimeout;
  while ((!has_received || !mesh.is_flushed()) && Clock::now() < deadline) loop.run_once(kProbePollInterval);
  return has_received;
}

NetworkSelector create_selector(PmiClient& pmi, const NetworkOptions& options, int node_count) {
  std::vector<NodeDescription> nodes(node_count);
  std::vector<std::string> host_names(node_count);
  for (int index = 0; index < node_count; ++index) {
    nodes[index] = get_description(pmi, index);
    host_names[index] = nodes[index].host_name;
  }
  NetworkSelector selector(options, host_names, node_count);
  for (int index = 0; index < node_count; ++index) selector.add_host(index, nodes[index].networks);
  return selector;
}

// Each round takes the selector's timeout on its clock, since all probes of the previous one have ended.
void publish_decision(PmiClient& pmi, NetworkSelector& selector, int round, int node_count) {
  for (int index = 0; round > 0 && index < node_count; ++index) {
    if (pmi.get_value(format_probe_key(round - 1, index)) == "1") selector.record_probe(index, *selector.get_subnet());
  }
  selector.advance(TimePoint() + round * NetworkSelector::kProbeTimeout);
  pmi.put_bytes(format_decision_key(round),
                encode(Decision{selector.get_subnet(), selector.is_complete(), selector.get_first_address()}));
  if (!selector.is_complete()) return;
  for (const std::string& warning : selector.get_warnings()) std::fprintf(stderr, "mpiexec: %s\n", warning.c_str());
}

// All tasks pass the same barriers. `decide` runs before each decision is read, and `probe` after one that is not
// final.
Decision run_rounds(PmiClient& pmi, const std::function<void(int round)>& decide,
                    const std::function<void(int round, const Subnet& subnet)>& probe) {
  for (int round = 0;; ++round) {
    pmi.wait_at_barrier();
    decide(round);
    pmi.wait_at_barrier();
    const auto decision = decode<Decision>(pmi.get_bytes(format_decision_key(round)));
    if (decision.is_complete) return decision;
    probe(round, *decision.subnet);
  }
}

}  // namespace

void announce_network_selection(PmiClient& pmi, const NetworkOptions& options, int node_count,
                                const AgentOptions& agent) {
  NetworkSelector selector(options, std::vector<std::string>(node_count), node_count);
  selector.add_host(0, {agent.endpoint.address, list_network_interfaces()});
  selector.advance(TimePoint());
  pmi.put_value(kAnnouncementKey, selector.is_complete() ? "0" : "1");
}

void select_task_network(PmiClient& pmi, const NetworkOptions& options, int node_count, AgentOptions& agent) {
  if (pmi.get_value(kAnnouncementKey) != "1") return;
  const NetworkInterfaces interfaces = list_network_interfaces();
  pmi.put_bytes(format_node_key(agent.slot),
                encode(NodeDescription{get_host_name(), {agent.endpoint.address, interfaces}}));
  std::optional<NetworkSelector> selector;
  const auto decide = [&](int round) {
    if (agent.slot != 0) return;
    if (!selector) selector = create_selector(pmi, options, node_count);
    publish_decision(pmi, *selector, round, node_count);
  };
  const auto probe = [&](int round, const Subnet& subnet) {
    const HostNetworks successor = get_description(pmi, (agent.slot + 1) % node_count).networks;
    pmi.put_value(format_probe_key(round, agent.slot), exchange_probes(agent, subnet, successor) ? "1" : "0");
  };
  const Decision decision = run_rounds(pmi, decide, probe);
  if (decision.subnet) agent.endpoint.address.host = find_interface(interfaces, *decision.subnet)->address.host;
  agent.rendezvous_addresses = {decision.first_address};
}

void wait_for_network_selection(PmiClient& pmi) {
  if (pmi.get_value(kAnnouncementKey) == "1")
    run_rounds(
        pmi, [](int) {}, [](int, const Subnet&) {});
}

}  // namespace libra
