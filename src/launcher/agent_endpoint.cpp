#include "launcher/agent_endpoint.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>

#include "launcher/host_list.h"
#include "network/socket.h"

namespace libra {
namespace {

void listen_at(AgentOptions& agent, const Address& address) {
  agent.listening_socket =
      open_listening_socket(is_loopback(address) ? address : create_wildcard_address(address.port));
  agent.advertised_address = {address.host, get_socket_address(agent.listening_socket).port};
}

// Debian maps the host's own name to 127.0.1.1, while the other hosts resolve it to an external address.
Address resolve_rendezvous_address(const std::string& entry) {
  const Address address = resolve_address(entry);
  const bool is_own_name_alias = address.host == resolve_host("127.0.1.1", 0).host && !entry.starts_with("127.");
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

bool try_rendezvous_port(AgentOptions& agent, const Address& address) {
  try {
    if (is_local_address(address)) listen_at(agent, address);
  } catch (const Error&) {
    return false;  // Another agent on this host has the port.
  }
  return static_cast<bool>(agent.listening_socket);
}

std::string find_default_interface() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    const std::vector<std::string> fields = split_text(line, " \t");
    if (fields.size() > 1 && fields[1] == "00000000") return fields[0];
  }
  return "";
}

}  // namespace

void open_agent_endpoint(AgentOptions& agent, const Address& host) { listen_at(agent, {host.host, 0}); }

void open_join_endpoint(AgentOptions& agent, const std::string& rendezvous) {
  std::vector<Address>& addresses = agent.rendezvous_addresses;
  // A rendezvous host may be down, and its name unknown.
  try_each(split_text(rendezvous, ", "), SIZE_MAX,
           [&](const std::string& entry) { addresses.push_back(resolve_rendezvous_address(entry)); });
  for (std::size_t offset = 0; offset < addresses.size(); ++offset) {
    if (try_rendezvous_port(agent, addresses[(agent.slot + offset) % addresses.size()])) return;
  }
  try_each(addresses, 1, [&](const Address& address) { open_agent_endpoint(agent, find_local_address(address)); });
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

}  // namespace libra
