#include "launcher/agent_endpoint.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <memory>
#include <random>
#include <set>
#include <thread>

#include "launcher/host_list.h"
#include "network/socket.h"
#include "process/command_output.h"
#include "transport/abstract_name.h"

namespace libra {
namespace {

constexpr Duration kPortTimeout = std::chrono::seconds(5);
constexpr Duration kPortRetryInterval = std::chrono::milliseconds(20);

FileDescriptor create_marker_socket() { return FileDescriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

std::string find_default_interface() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    const std::vector<std::string> fields = split_text(line, " \t");
    if (fields.size() > 1 && fields[1] == "00000000") return fields[0];
  }
  return "";
}

// Many hosts map their own name to a loopback address, while the other hosts resolve it to an external address.
Address resolve_rendezvous_address(const std::string& entry) {
  const Address address = resolve_address(entry);
  const bool names_loopback = entry.starts_with("127.") || entry.starts_with('[') || entry.starts_with("ip6-") ||
                              ::strcasestr(entry.c_str(), "localhost") != nullptr;
  const bool is_own_name_alias = is_loopback(address) && !names_loopback;
  return is_own_name_alias ? Address{find_external_address().host, address.port} : address;
}

// Calls `action` for each item until it has succeeded `max_success_count` times. Throws the first error if it never
// has.
template <typename Item, typename Action>
void try_each(const std::vector<Item>& items, std::size_t max_success_count, Action action) {
  std::optional<std::string> first_error;
  std::size_t success_count = 0;
  for (const Item& item : items) {
    try {
      action(item);
      if (++success_count == max_success_count) return;
    } catch (const Error& error) {
      first_error = first_error.value_or(error.what());
    }
  }
  if (success_count == 0) throw_error(ErrorClass::kArgument, "--rendezvous: {}", first_error.value_or("no address"));
}

// The agent of a killed launcher keeps the port while it ends its ranks. A live launcher holds `marker` under the
// port's name, so only the former is awaited.
bool try_rendezvous_port(AgentOptions& agent, const Address& address, const FileDescriptor& marker) {
  const std::string name = format_text("libra-rendezvous/{}", address.port);
  const TimePoint deadline = Clock::now() + kPortTimeout;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(kPortRetryInterval)) {
    try {
      agent.endpoint = open_endpoint(address);
      apply_name(::bind, marker.get(), name);
      return true;
    } catch (const Error&) {
      if (apply_name(::connect, create_marker_socket().get(), name) == 0) return false;
    }
  }
  return false;
}

// Returns this host's address on the route to the other nodes of the allocation, or loopback if all nodes are this
// host.
Address find_allocation_address() {
  const std::string node_list = find_variable("SLURM_JOB_NODELIST").value_or("");
  const std::vector<std::string> names =
      split_text(read_command_output({"sinfo", "--all", "--noheader", "--Node", "--format=%o", "--nodes=" + node_list})
                     .value_or(""),
                 " \n");
  if (std::set(names.begin(), names.end()).size() == 1) return create_loopback_address();
  for (const std::string& name : names) {
    try {
      if (const Address address = resolve_host(name, 1); !is_loopback(address)) return find_local_address(address);
    } catch (const Error&) {
      break;  // Each further name could take a resolver's timeout.
    }
  }
  return find_external_address();
}

// A random start keeps the next job off the ports of one that has just ended.
Endpoint open_endpoint_in_range(const Address& address, const PortRange& ports) {
  const unsigned port_count = ports.last - ports.first + 1;
  const unsigned start_offset = std::random_device()() % port_count;
  std::string error_text;
  for (unsigned index = 0; index < port_count; ++index) {
    try {
      return open_endpoint(
          {address.host, static_cast<std::uint16_t>(ports.first + (start_offset + index) % port_count)});
    } catch (const Error& error) {
      error_text = error.what();
    }
  }
  throw_error(ErrorClass::kArgument, "--port-range={}-{} has no free port: {}", ports.first, ports.last, error_text);
}

}  // namespace

Endpoint open_endpoint(const Address& address, const PortRange& ports) {
  if (address.port == 0 && ports.first != 0) return open_endpoint_in_range(address, ports);
  FileDescriptor socket = open_listening_socket(is_loopback(address) ? address : create_wildcard_address(address.port));
  const std::uint16_t port = get_socket_address(socket).port;
  return {std::move(socket), {address.host, port}};
}

Endpoint open_agent_endpoint(const Address& route_address, const NetworkOptions& options) {
  return open_endpoint(select_address(options, list_network_interfaces(), route_address), options.ports);
}

FileDescriptor open_join_endpoint(AgentOptions& agent, const std::string& rendezvous, const NetworkOptions& options) {
  FileDescriptor marker = create_marker_socket();
  std::vector<Address>& addresses = agent.rendezvous_addresses;
  // A rendezvous host may be down, and its name unknown.
  try_each(split_text(rendezvous, ", "), SIZE_MAX,
           [&](const std::string& entry) { addresses.push_back(resolve_rendezvous_address(entry)); });
  for (std::size_t offset = 0; offset < addresses.size(); ++offset) {
    Address& address = addresses[(agent.slot + offset) % addresses.size()];
    if (!is_local_address(address)) continue;
    const Address own_address = select_address(options, list_network_interfaces(), address);
    if (!try_rendezvous_port(agent, own_address, marker)) continue;
    // Membership recognizes a rendezvous host by its advertised address.
    address = own_address;
    return marker;
  }
  Address route_address;
  try_each(addresses, 1, [&](const Address& address) { route_address = find_local_address(address); });
  agent.endpoint = open_agent_endpoint(route_address, options);
  return {};
}

Address find_external_address() {
  ifaddrs* list = nullptr;
  check_system_call(::getifaddrs(&list), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, ::freeifaddrs);
  const std::string default_interface = find_default_interface();
  Address address = create_loopback_address();
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET || (entry->ifa_flags & IFF_UP) == 0)
      continue;
    std::array<char, NI_MAXHOST> text{};
    ::getnameinfo(entry->ifa_addr, sizeof(sockaddr_in), text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    if (entry->ifa_name == default_interface) return resolve_host(text.data(), 0);
    if (is_loopback(address)) address = resolve_host(text.data(), 0);
  }
  return address;
}

Address find_launch_address() {
  if (const auto launch_host = find_variable("SLURM_LAUNCH_NODE_IPADDR")) {
    const Address address = resolve_host(*launch_host, 0);
    // srun can reach its own node through loopback, which the other nodes cannot use.
    return is_loopback(address) ? find_allocation_address() : address;
  }
  const std::vector<std::string> fields = split_text(find_variable("SSH_CONNECTION").value_or(""), " ");
  return fields.empty() ? find_external_address() : resolve_host(fields.front(), 0);
}

// The client of a login through a tunnel is on loopback.
Address find_task_address() {
  const Address address = find_launch_address();
  if (is_loopback(address) && !find_variable("SLURM_LAUNCH_NODE_IPADDR")) return find_external_address();
  return find_local_address(address);
}

}  // namespace libra
