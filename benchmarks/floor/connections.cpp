#include "connections.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>
#include <thread>

#include "base/error.h"
#include "common/timing.h"

namespace benchmarks {
namespace {

using libra::check_system_call;
using libra::ErrorClass;
using libra::FileDescriptor;
using libra::throw_error;

constexpr std::chrono::milliseconds kRetryInterval{100};

sockaddr resolve_address(const std::string& host, const std::string& port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(host.c_str(), port.c_str(), &hints, &results)) {
    throw_error(ErrorClass::kArgument, "address {}:{}: {}", host, port, gai_strerror(code));
  }
  const sockaddr address = *results->ai_addr;
  freeaddrinfo(results);
  return address;
}

template <typename Value>
void set_option(int descriptor, int level, int name, const Value& value) {
  check_system_call(setsockopt(descriptor, level, name, &value, sizeof value), "setsockopt");
}

std::uint64_t read_word(int descriptor) {
  std::uint64_t word = 0;
  if (recv(descriptor, &word, sizeof word, MSG_WAITALL) == sizeof word) return word;
  throw_error(ErrorClass::kOther, "a peer closed its connection, or sent nothing within --timeout");
}

}  // namespace

Connections::Connections(NetworkOptions options, const std::set<int>& peers) : options_(std::move(options)) {
  const FileDescriptor listener = create_listener();
  for (const int peer : peers) {
    if (peer > options_.host_index) {
      accept_peer(listener.get(), peers);
      continue;
    }
    sockets_[peer] = connect_to_peer(peer);
    send_word(peer, options_.host_index);
  }
}

void Connections::send_word(int peer, std::uint64_t word) const {
  if (send(get_descriptor(peer), &word, sizeof word, MSG_NOSIGNAL) == sizeof word) return;
  throw_error(ErrorClass::kOther, "send to host {}: {}", peer, std::strerror(errno));
}

std::uint64_t Connections::receive_word(int peer) const { return read_word(get_descriptor(peer)); }

std::pair<std::string, std::string> Connections::get_host_and_port(int host_index) const {
  const std::string& text = options_.hosts[host_index];
  const std::size_t colon = text.find(':');
  return {text.substr(0, colon), colon == std::string::npos ? std::to_string(options_.port) : text.substr(colon + 1)};
}

// An accepted socket inherits these options from the listener.
FileDescriptor Connections::create_socket() const {
  FileDescriptor result(check_system_call(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  set_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(result.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(result.get(), SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = options_.timeout_s});
  set_option(result.get(), SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = options_.timeout_s});
  if (const std::string& name = options_.congestion_control; !name.empty()) {
    check_system_call(setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()),
                      "--congestion-control " + name);
  }
  return result;
}

FileDescriptor Connections::create_listener() const {
  const std::string port = get_host_and_port(options_.host_index).second;
  const sockaddr address = resolve_address(options_.listen_address, port);
  FileDescriptor listener = create_socket();
  check_system_call(bind(listener.get(), &address, sizeof address), "bind to " + options_.listen_address + ":" + port);
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

FileDescriptor Connections::connect_to_peer(int peer) const {
  const auto [host, port] = get_host_and_port(peer);
  const sockaddr address = resolve_address(host, port);
  for (const double deadline_s = get_time_s() + options_.timeout_s; get_time_s() < deadline_s;) {
    FileDescriptor connection = create_socket();
    if (connect(connection.get(), &address, sizeof address) == 0) return connection;
    std::this_thread::sleep_for(kRetryInterval);
  }
  throw_error(ErrorClass::kOther, "no connection to {}:{} within --timeout {}", host, port, options_.timeout_s);
}

void Connections::accept_peer(int listener, const std::set<int>& peers) {
  FileDescriptor connection(accept(listener, nullptr, nullptr));
  if (!connection) throw_error(ErrorClass::kOther, "a peer did not connect within --timeout {}", options_.timeout_s);
  const int peer = static_cast<int>(read_word(connection.get()));
  if (!peers.contains(peer) || !sockets_.emplace(peer, std::move(connection)).second) {
    throw_error(ErrorClass::kArgument, "unexpected connection from --index {}; all hosts need equal options", peer);
  }
}

}  // namespace benchmarks
