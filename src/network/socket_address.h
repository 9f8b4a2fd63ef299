// Conversion between Address and the address types of the socket interface.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>

#include "network/address.h"

namespace libra {

inline constexpr std::array<std::uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

struct SocketAddress {
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
    sockaddr generic;
  } storage{};
  socklen_t size = sizeof storage;
};

inline Address create_ipv4_address(in_addr host, std::uint16_t port) {
  Address address{.port = port};
  std::memcpy(address.host.data(), kIpv4Prefix.data(), kIpv4Prefix.size());
  std::memcpy(&address.host[kIpv4Prefix.size()], &host, sizeof host);
  return address;
}

inline Address convert_to_address(const SocketAddress& source) {
  if (source.storage.generic.sa_family == AF_INET) {
    return create_ipv4_address(source.storage.ipv4.sin_addr, ntohs(source.storage.ipv4.sin_port));
  }
  Address address{.port = ntohs(source.storage.ipv6.sin6_port)};
  std::memcpy(address.host.data(), &source.storage.ipv6.sin6_addr, address.host.size());
  return address;
}

inline SocketAddress convert_to_socket_address(const Address& address) {
  SocketAddress result;
  if (is_ipv4(address)) {
    result.storage.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.storage.ipv4.sin_addr, &address.host[kIpv4Prefix.size()], sizeof(in_addr));
  } else {
    result.storage.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.storage.ipv6.sin6_addr, address.host.data(), address.host.size());
  }
  return result;
}

}  // namespace libra
