#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "base/codec.h"

namespace libra {

// An IP address and a TCP port. IPv4 addresses are stored in their IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> host{};
  std::uint16_t port = 0;

  auto operator<=>(const Address& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(host, port)
};

// 127.0.0.1. One-machine jobs listen here.
Address create_loopback_address(std::uint16_t port = 0);

// Every local interface, for listening.
Address create_wildcard_address(std::uint16_t port = 0);

bool is_ipv4(const Address& address);
bool is_loopback(const Address& address);

// Returns "10.0.0.1:7000" or "[fd00::1]:7000".
std::string format_address(const Address& address);

// Resolves a name or a numeric address; prefers IPv4. May block. Throws an Error that names `host`.
Address resolve_host(const std::string& host, std::uint16_t port);

// Resolves "HOST:PORT" or "[IPV6]:PORT". May block. Throws an Error that names `text` or its host.
Address resolve_address(const std::string& text);

}  // namespace libra
