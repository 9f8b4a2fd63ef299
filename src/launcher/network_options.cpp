#include "launcher/network_options.h"

#include <fnmatch.h>

#include <CLI/StringTools.hpp>
#include <algorithm>

#include "base/error.h"
#include "base/parse_number.h"
#include "launcher/host_list.h"
#include "process/environment.h"

namespace libra {
namespace {

bool is_match(const std::string& selector, const NetworkInterface& interface) {
  const std::optional<Subnet> subnet = parse_subnet(selector);
  return subnet ? subnet->contains(interface.address) : ::fnmatch(selector.c_str(), interface.name.c_str(), 0) == 0;
}

}  // namespace

bool NetworkOptions::is_excluded(const NetworkInterface& interface) const {
  return std::ranges::any_of(excluded_selectors,
                             [&](const std::string& selector) { return is_match(selector, interface); });
}

std::vector<std::string> parse_interface_selectors(const std::string& option_name, const std::string& text) {
  std::vector<std::string> selectors = split_text(text, ", ");
  const auto is_valid = [](const std::string& selector) {
    return selector.find('/') == std::string::npos || parse_subnet(selector);
  };
  if (!selectors.empty() && std::ranges::all_of(selectors, is_valid)) return selectors;
  throw_error(ErrorClass::kArgument, "{}={} is not a list of interface names and subnets such as ib0,10.1.0.0/16",
              option_name, text);
}

PortRange parse_port_range(const std::string& text) {
  const std::size_t index = std::min(text.find_first_of("-:"), text.size());
  const auto first = parse_number<std::uint16_t>(text.substr(0, index));
  const auto last = parse_number<std::uint16_t>(text.substr(std::min(index + 1, text.size())));
  if (first && last && *first > 0 && *first <= *last) return {*first, *last};
  throw_error(ErrorClass::kArgument, "--port-range={} is not FIRST-LAST with ports from 1 to 65535", text);
}

NetworkOptions add_network_variables(NetworkOptions options) {
  const auto read_selectors = [](const char* name, std::vector<std::string>& selectors) {
    const std::string text = find_variable(name).value_or("");
    if (selectors.empty() && !text.empty()) selectors = parse_interface_selectors(name, text);
  };
  for (const char* name : {"LIBRA_INTERFACE", "HYDRA_IFACE", "OMPI_MCA_btl_tcp_if_include"})
    read_selectors(name, options.selectors);
  read_selectors("OMPI_MCA_btl_tcp_if_exclude", options.excluded_selectors);
  const std::string ports = find_variable("LIBRA_PORT_RANGE").value_or("");
  if (options.ports.first == 0 && !ports.empty()) options.ports = parse_port_range(ports);
  return options;
}

Address select_address(const NetworkOptions& options, const NetworkInterfaces& interfaces,
                       const Address& route_address) {
  if (options.selectors.empty()) return route_address;
  const NetworkInterface* route_interface = find_interface(interfaces, route_address);
  for (const std::string& selector : options.selectors) {
    if (route_interface != nullptr && is_match(selector, *route_interface)) return route_address;
    for (const NetworkInterface& interface : interfaces) {
      if (!is_loopback(interface.address) && is_match(selector, interface))
        return {interface.address.host, route_address.port};
    }
  }
  throw_error(ErrorClass::kArgument, "--interface={} matches no interface that other hosts can reach; this host has {}",
              CLI::detail::join(options.selectors, ","), CLI::detail::join(interfaces, describe_interface, ", "));
}

}  // namespace libra
