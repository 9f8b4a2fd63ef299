#include "launcher/network_interfaces.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "base/file_descriptor.h"
#include "base/parse_number.h"
#include "network/socket_address.h"

namespace libra {
namespace {

constexpr int kAddressBitCount = 128;
constexpr int kIpv4PrefixLength = 8 * kIpv4Prefix.size();
// Old drivers of IP over InfiniBand report no speed. This is the lowest one of a four-lane link.
constexpr int kMinInfinibandSpeedMbitS = 10000;

Subnet create_subnet(Address address, int prefix_length) {
  for (int bit = prefix_length; bit < kAddressBitCount; ++bit) address.host[bit / 8] &= ~(0x80 >> bit % 8);
  return {{address.host}, prefix_length};
}

Address read_address(const sockaddr& source, int family) {
  SocketAddress address;
  std::memcpy(&address.storage, &source, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  address.storage.generic.sa_family = family;
  return {convert_to_address(address).host};
}

int count_prefix_bits(const sockaddr& mask, int family) {
  int count = family == AF_INET ? kIpv4PrefixLength : 0;
  const Address address = read_address(mask, family);
  for (const std::uint8_t byte : std::span(address.host).subspan(count / 8)) count += std::popcount(byte);
  return count;
}

// /sys/class/net may belong to another network namespace.
int query_speed_mbit_s(const std::string& name) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  ifreq request{};
  name.substr(0, name.find(':')).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  if (::ioctl(socket.get(), SIOCETHTOOL, &request) == 0) {
    if (const auto speed = static_cast<int>(ethtool_cmd_speed(&settings)); speed > 0) return speed;
  }
  const bool is_infiniband =
      ::ioctl(socket.get(), SIOCGIFHWADDR, &request) == 0 && request.ifr_hwaddr.sa_family == ARPHRD_INFINIBAND;
  return is_infiniband ? kMinInfinibandSpeedMbitS : 0;
}

bool is_link_local(const Address& address) { return address.host[0] == 0xfe && (address.host[1] & 0xc0) == 0x80; }

std::string format_subnet(const Subnet& subnet) {
  std::string text = format_address(subnet.address);
  text.erase(text.rfind(':'));
  std::erase_if(text, [](char character) { return character == '[' || character == ']'; });
  return format_text("{}/{}", text, subnet.prefix_length - (is_ipv4(subnet.address) ? kIpv4PrefixLength : 0));
}

}  // namespace

bool Subnet::contains(const Address& other) const { return create_subnet(other, prefix_length) == *this; }

std::optional<Subnet> parse_subnet(const std::string& text) {
  const std::size_t index = text.find('/');
  if (index == std::string::npos) return std::nullopt;
  const std::string host = text.substr(0, index);
  const int length = parse_number<int>(text.substr(index + 1)).value_or(-1);
  if (length < 0 || length > kAddressBitCount) return std::nullopt;
  if (Address address; ::inet_pton(AF_INET6, host.c_str(), address.host.data()) == 1)
    return create_subnet(address, length);
  in_addr ipv4_host{};
  if (::inet_pton(AF_INET, host.c_str(), &ipv4_host) != 1 || kIpv4PrefixLength + length > kAddressBitCount)
    return std::nullopt;
  return create_subnet(create_ipv4_address(ipv4_host, 0), kIpv4PrefixLength + length);
}

// A sandbox may forbid the netlink socket of getifaddrs.
NetworkInterfaces list_network_interfaces() {
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) < 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, ::freeifaddrs);
  NetworkInterfaces interfaces;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_netmask == nullptr || (entry->ifa_flags & IFF_UP) == 0) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    const Address address = read_address(*entry->ifa_addr, family);
    if (is_link_local(address)) continue;
    interfaces.push_back({entry->ifa_name, address,
                          create_subnet(address, count_prefix_bits(*entry->ifa_netmask, family)),
                          (entry->ifa_flags & IFF_RUNNING) != 0 ? query_speed_mbit_s(entry->ifa_name) : 0});
  }
  std::ranges::stable_partition(interfaces, is_ipv4, &NetworkInterface::address);
  return interfaces;
}

const NetworkInterface* find_interface(const NetworkInterfaces& interfaces, const Address& address) {
  const auto position = std::ranges::find(interfaces, Address{address.host}, &NetworkInterface::address);
  return position == interfaces.end() ? nullptr : &*position;
}

const NetworkInterface* find_interface(const NetworkInterfaces& interfaces, const Subnet& subnet) {
  const auto position = std::ranges::find(interfaces, subnet, &NetworkInterface::subnet);
  return position == interfaces.end() ? nullptr : &*position;
}

std::string describe_interface(const NetworkInterface& interface) {
  const std::string speed =
      interface.speed_mbit_s > 0 ? format_text(", {:g} Gbit/s", interface.speed_mbit_s / 1000.0) : "";
  return format_text("{} ({}{})", interface.name, format_subnet(interface.subnet), speed);
}

std::string describe_network(const NetworkInterfaces& interfaces, const Address& address) {
  const NetworkInterface* interface = find_interface(interfaces, address);
  return interface == nullptr || is_loopback(address) ? "" : describe_interface(*interface);
}

}  // namespace libra
