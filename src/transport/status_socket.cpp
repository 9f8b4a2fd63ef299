#include "transport/status_socket.h"

#include <sys/socket.h>

#include <fstream>
#include <random>

#include "transport/abstract_name.h"

namespace libra {
namespace {

constexpr int kJobIdLength = 16;

std::string get_name_prefix() { return format_text("libra-status/{}/", ::geteuid()); }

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
FileDescriptor open_status_listener(std::uint64_t job_id) {
  FileDescriptor socket = create_socket();
  std::random_device random;
  const std::string name =
      format_text("{}{:0{}x}/{:x}{:x}", get_name_prefix(), job_id, kJobIdLength, random(), random());
  check_system_call(apply_name(::bind, socket.get(), name), "bind the status socket");
  check_system_call(::listen(socket.get(), SOMAXCONN), "listen on the status socket");
  return socket;
}

std::optional<ControlSocket> accept_status_client(int listener) {
  return require_same_user(FileDescriptor(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)));
}

std::map<std::string, std::vector<std::string>> list_status_sockets() {
  std::map<std::string, std::vector<std::string>> sockets;
  const std::string prefix = "@" + get_name_prefix();
  std::ifstream table("/proc/net/unix");
  for (std::string word; table >> word;) {
    if (word.starts_with(prefix)) sockets[word.substr(prefix.size(), kJobIdLength)].push_back(word.substr(1));
  }
  return sockets;
}

std::optional<ControlSocket> connect_status_socket(const std::string& name) {
  FileDescriptor socket = create_socket();
  if (apply_name(::connect, socket.get(), name) < 0) return std::nullopt;
  return require_same_user(std::move(socket));
}

}  // namespace libra
