// The networks that this host is attached to.
#pragma once

#include <optional>
#include <vector>

#include "network/address.h"

namespace libra {

struct Subnet {
  Address address;        // without its host bits
  int prefix_length = 0;  // of the 128 bits of an Address

  bool contains(const Address& other) const;

  bool operator==(const Subnet& other) const = default;
  LIBRA_FIELDS(address, prefix_length)
};

// An interface with several addresses has an entry for each.
struct NetworkInterface {
  std::string name;
  Address address;
  Subnet subnet;
  int speed_mbit_s = 0;  // 0 if the driver does not report it

  LIBRA_FIELDS(name, address, subnet, speed_mbit_s)
};

using NetworkInterfaces = std::vector<NetworkInterface>;

// Returns nothing unless `text` has the form of "10.1.0.0/16" or "fd00::/64".
std::optional<Subnet> parse_subnet(const std::string& text);

// Returns those that are up, with IPv4 addresses first and without link-local IPv6 addresses.
NetworkInterfaces list_network_interfaces();

// These return null if there is none.
const NetworkInterface* find_interface(const NetworkInterfaces& interfaces, const Address& address);
const NetworkInterface* find_interface(const NetworkInterfaces& interfaces, const Subnet& subnet);

// Returns text such as "ib0 (10.1.0.0/16, 100 Gbit/s)".
std::string describe_interface(const NetworkInterface& interface);

// Describes the one with `address`. Returns nothing for loopback.
std::string describe_network(const NetworkInterfaces& interfaces, const Address& address);

}  // namespace libra
