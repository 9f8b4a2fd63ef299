#include "fabric/accepted_sockets.h"

#include <dirent.h>
#include <unistd.h>

#include <cstdlib>

#include "network/socket_address.h"

namespace libra::fabric {
namespace {

bool is_bound_to(int descriptor, const Address& address) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  SocketAddress local;
  return ::getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == IPPROTO_TCP &&
         ::getsockname(descriptor, &local.storage.generic, &local.size) == 0 && convert_to_address(local) == address;
}

}  // namespace

AcceptedSocketCloser::~AcceptedSocketCloser() {
  DIR* const directory = listener_address_ ? ::opendir("/proc/self/fd") : nullptr;
  if (directory == nullptr) return;
  while (const dirent* entry = ::readdir(directory)) {
    const auto descriptor = static_cast<int>(std::strtol(entry->d_name, nullptr, 10));
    if (is_bound_to(descriptor, *listener_address_)) ::close(descriptor);
  }
  ::closedir(directory);
}

}  // namespace libra::fabric
