#include "transport/job_socket.h"

#include <sys/socket.h>

#include <fstream>
#include <random>

#include "transport/abstract_name.h"

namespace libra {
namespace {

constexpr int kJobIdLength = 16;

std::string get_name_prefix(JobSocketKind kind) {
  constexpr const char* kKindNames[] = {"status", "command", "drain"};
  return format_text("libra-{}/{}/", kKindNames[static_cast<int>(kind)], ::geteuid());
}

FileDescriptor create_socket() {
  return FileDescriptor(
      check_system_call(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
}

std::optional<ControlSocket> require_same_user(FileDescriptor socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0 || peer.uid != ::geteuid()) return {};
  return ControlSocket(std::move(socket));
}

}  // namespace

// The random suffix keeps other users from occupying the name first.
FileDescriptor open_job_listener(JobSocketKind kind, std::uint64_t job_id) {
  FileDescriptor socket = create_socket();
  std::random_device random;
  const std::string name =
      format_text("{}{:0{}x}/{:x}{:x}", get_name_prefix(kind), job_id, kJobIdLength, random(), random());
  check_system_call(apply_name(::bind, socket.get(), name), "bind the socket for the libra command");
  check_system_call(::listen(socket.get(), SOMAXCONN), "listen on the socket for the libra command");
  return socket;
}

std::optional<ControlSocket> accept_job_client(int listener) {
  return require_same_user(FileDescriptor(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)));
}

std::map<std::string, std::vector<std::string>> list_job_sockets(JobSocketKind kind) {
  std::map<std::string, std::vector<std::string>> sockets;
  const std::string prefix = "@" + get_name_prefix(kind);
  std::ifstream table("/proc/net/unix");
  for (std::string word; table >> word;) {
    if (word.starts_with(prefix)) sockets[word.substr(prefix.size(), kJobIdLength)].push_back(word.substr(1));
  }
  return sockets;
}

std::optional<ControlSocket> connect_to_any_agent(const std::vector<std::string>& socket_names) {
  for (const std::string& name : socket_names) {
    FileDescriptor socket = create_socket();
    if (apply_name(::connect, socket.get(), name) < 0) continue;
    if (std::optional<ControlSocket> connection = require_same_user(std::move(socket))) return connection;
  }
  return std::nullopt;
}

}  // namespace libra
