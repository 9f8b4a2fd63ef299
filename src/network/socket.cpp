#include "network/socket.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <memory>

#include "network/socket_address.h"

namespace libra {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

FileDescriptor create_socket(const SocketAddress& address, int type) {
  return FileDescriptor(::socket(address.storage.generic.sa_family, type | kSocketFlags, 0));
}

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Loopback has no congestion, and the pacing timers of a system default such as BBR cost processor time.
void select_congestion_control(const FileDescriptor& socket, const Address& address) {
  if (is_loopback(address)) set_option(socket, IPPROTO_TCP, TCP_CONGESTION, "reno");
}

void enable_reset_on_close(const FileDescriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

std::optional<std::size_t> convert_transfer_result(ssize_t result) {
  if (result >= 0) return result;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return std::nullopt;
}

tcp_info get_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// The route to a primary address of this host has that address as its source.
bool is_route_source(const Address& address) {
  try {
    return find_local_address(address).host == address.host;
  } catch (const Error&) {
    return false;
  }
}

// The kernel selects no port that a connection in TIME_WAIT has, but SO_REUSEADDR lets a socket name one.
FileDescriptor listen_on_used_port(const Address& address) {
  int first_port = 1;
  int last_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_port >> last_port;
  for (int port = std::max(first_port, 1); port <= last_port; ++port) {
    try {
      return open_listening_socket({address.host, static_cast<std::uint16_t>(port)});
    } catch (const Error&) {
      continue;
    }
  }
  return {};
}

}  // namespace

FileDescriptor open_listening_socket(const Address& address) {
  const SocketAddress local = convert_to_socket_address(address);
  FileDescriptor socket = create_socket(local, SOCK_STREAM);
  if (!socket && errno == EAFNOSUPPORT && address == create_wildcard_address(address.port)) {
    return open_listening_socket(create_ipv4_address({INADDR_ANY}, address.port));
  }
  const std::string operation = format_text("listen on {}", format_address(address));
  check_system_call(socket.get(), operation);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  select_congestion_control(socket, address);
  if (!is_ipv4(address)) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const int status = ::bind(socket.get(), &local.storage.generic, local.size);
  if (status < 0 && errno == EADDRINUSE && address.port == 0) {
    if (FileDescriptor reused_socket = listen_on_used_port(address)) return reused_socket;
    errno = EADDRINUSE;
  }
  check_system_call(status, operation);
  check_system_call(::listen(socket.get(), SOMAXCONN), operation);
  return socket;
}

Address get_socket_address(const FileDescriptor& socket) {
  SocketAddress local;
  check_system_call(::getsockname(socket.get(), &local.storage.generic, &local.size), "getsockname");
  return convert_to_address(local);
}

Address find_local_address(const Address& remote) {
  const SocketAddress target = convert_to_socket_address(remote);
  const std::string operation = format_text("find the route to {}", format_address(remote));
  const FileDescriptor socket = create_socket(target, SOCK_DGRAM);
  check_system_call(socket.get(), operation);
  check_system_call(::connect(socket.get(), &target.storage.generic, target.size), operation);
  return {.host = get_socket_address(socket).host};
}

// bind() is no test, since net.ipv4.ip_nonlocal_bind lets it succeed for any address.
bool is_local_address(const Address& address) {
  if (is_loopback(address) || address.host == create_wildcard_address().host ||
      address.host == create_ipv4_address({INADDR_ANY}, 0).host) {
    return true;
  }
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) < 0) return is_route_source(address);
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, ::freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress local;
    std::memcpy(&local.storage, entry->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (convert_to_address(local).host == address.host) return true;
  }
  return false;
}

// With SO_REUSEADDR the probe conflicts with a listener, but not with closed connections or with a later listener.
bool has_local_listener(const Address& address) {
  const SocketAddress local = convert_to_socket_address(address);
  const FileDescriptor socket = create_socket(local, SOCK_STREAM);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return ::bind(socket.get(), &local.storage.generic, local.size) < 0 && errno == EADDRINUSE;
}

FileDescriptor start_connect(const Address& address) {
  const SocketAddress target = convert_to_socket_address(address);
  FileDescriptor socket = create_socket(target, SOCK_STREAM);
  if (!socket) return socket;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  select_congestion_control(socket, address);
  // Otherwise this socket's ephemeral port could keep an agent from listening on the same number.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::connect(socket.get(), &target.storage.generic, target.size) < 0 && errno != EINPROGRESS) socket.reset();
  return socket;
}

FileDescriptor accept_connection(const FileDescriptor& listening_socket) {
  return FileDescriptor(::accept4(listening_socket.get(), nullptr, nullptr, kSocketFlags));
}

std::optional<std::size_t> write_socket(const FileDescriptor& socket, std::span<const ByteView> views) {
  LIBRA_ASSERT(views.size() <= kMaxWriteViewCount);
  iovec vectors[kMaxWriteViewCount];
  for (std::size_t index = 0; index < views.size(); ++index) {
    vectors[index] = {const_cast<std::byte*>(views[index].data()), views[index].size()};
  }
  const msghdr message{.msg_iov = vectors, .msg_iovlen = views.size()};
  return convert_transfer_result(::sendmsg(socket.get(), &message, MSG_NOSIGNAL));
}

std::optional<std::size_t> read_socket(const FileDescriptor& socket, MutableByteView buffer) {
  const ssize_t result = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
  if (result != 0) return convert_transfer_result(result);
  errno = ECONNRESET;
  return std::nullopt;
}

void enable_keepalive(const FileDescriptor& socket) {
  constexpr int kIntervalS = 20;
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kIntervalS);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kIntervalS);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

bool is_closed_by_peer(const FileDescriptor& socket) { return get_tcp_info(socket).tcpi_state == TCP_CLOSE_WAIT; }

OutputState read_output_state(const FileDescriptor& socket) {
  int byte_count = 0;
  ::ioctl(socket.get(), TIOCOUTQ, &byte_count);
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {static_cast<std::size_t>(byte_count), info.tcpi_unacked > 0};
}

void abort_connection(FileDescriptor& socket) {
  if (socket) enable_reset_on_close(socket);
  socket.reset();
}

FileDescriptor abort_and_replace_socket(FileDescriptor socket, int substitute) {
  enable_reset_on_close(socket);
  if (::dup3(substitute, socket.get(), O_CLOEXEC) < 0) socket.reset();
  return socket;
}

}  // namespace libra
