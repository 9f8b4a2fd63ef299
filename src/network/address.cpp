#include "network/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <memory>

#include "network/socket_address.h"

namespace libra {

Address create_loopback_address(std::uint16_t port) { return create_ipv4_address({htonl(INADDR_LOOPBACK)}, port); }

Address create_wildcard_address(std::uint16_t port) { return {.port = port}; }

bool is_ipv4(const Address& address) {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), address.host.begin());
}

bool is_loopback(const Address& address) {
  if (is_ipv4(address)) return address.host[kIpv4Prefix.size()] == IN_LOOPBACKNET;
  return std::memcmp(address.host.data(), &in6addr_loopback, sizeof in6addr_loopback) == 0;
}

std::string format_address(const Address& address) {
  char text[INET6_ADDRSTRLEN] = {};
  if (is_ipv4(address)) {
    return format_text("{}:{}", ::inet_ntop(AF_INET, &address.host[kIpv4Prefix.size()], text, sizeof text),
                       address.port);
  }
  return format_text("[{}]:{}", ::inet_ntop(AF_INET6, address.host.data(), text, sizeof text), address.port);
}

Address resolve_host(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int status = ::getaddrinfo(host.c_str(), nullptr, &hints, &first); status != 0) {
    throw_error(ErrorClass::kArgument, "cannot resolve host '{}': {}", host, ::gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(first, &::freeaddrinfo);
  const addrinfo* ipv4 = first;
  while (ipv4 != nullptr && ipv4->ai_family != AF_INET) ipv4 = ipv4->ai_next;
  const addrinfo& entry = ipv4 != nullptr ? *ipv4 : *first;
  SocketAddress socket_address;
  std::memcpy(&socket_address.storage, entry.ai_addr, entry.ai_addrlen);
  return {.host = convert_to_address(socket_address).host, .port = port};
}

Address resolve_address(const std::string& text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string::npos || colon_index == 0) {
    throw_error(ErrorClass::kArgument, "address '{}' does not have the form HOST:PORT", text);
  }
  std::uint16_t port = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data() + colon_index + 1, end, port).ptr != end || port == 0) {
    throw_error(ErrorClass::kArgument, "the port of address '{}' is not a number from 1 to 65535", text);
  }
  const bool has_brackets = text.front() == '[' && text[colon_index - 1] == ']';
  return resolve_host(has_brackets ? text.substr(1, colon_index - 2) : text.substr(0, colon_index), port);
}

}  // namespace libra
