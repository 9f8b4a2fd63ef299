// The options that select a job's interfaces and ports.
#pragma once

#include "launcher/network_interfaces.h"

namespace libra {

struct PortRange {
  std::uint16_t first = 0;  // 0 lets the kernel choose
  std::uint16_t last = 0;

  LIBRA_FIELDS(first, last)
};

// A selector is an interface's name, which may have wildcards, or a subnet.
struct NetworkOptions {
  std::vector<std::string> selectors;           // in the order of preference
  std::vector<std::string> excluded_selectors;  // for the automatic selection
  PortRange ports;

  bool is_excluded(const NetworkInterface& interface) const;

  LIBRA_FIELDS(selectors, excluded_selectors, ports)
};

// These throw an Error that names `text`. The first takes a list with commas, and the second "FIRST-LAST" or
// "FIRST:LAST".
std::vector<std::string> parse_interface_selectors(const std::string& option_name, const std::string& text);
PortRange parse_port_range(const std::string& text);

// Fills what `options` lacks from LIBRA_INTERFACE and LIBRA_PORT_RANGE, or from the variables of MPICH and Open MPI.
NetworkOptions add_network_variables(NetworkOptions options);

// Returns the address that the first matching selector gives this host, or `route_address` without selectors. Loopback
// matches only if `route_address` is on it. Throws an Error that lists the interfaces if none matches.
Address select_address(const NetworkOptions& options, const NetworkInterfaces& interfaces,
                       const Address& route_address);

}  // namespace libra
