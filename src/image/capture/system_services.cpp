#include "image/capture/system_services.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "image/capture/thread_freezer.h"

namespace libra::image {
namespace {

bool has_part(std::string_view path, std::string_view part) { return path.find(part) != std::string_view::npos; }

// Empty unless the peer is a socket with a path.
std::string_view read_peer_path(int descriptor, sockaddr_un& address) {
  socklen_t size = sizeof address;
  if (invoke_system_call(SYS_getpeername, descriptor, &address, &size) < 0 || address.sun_family != AF_UNIX) return {};
  return {address.sun_path, ::strnlen(address.sun_path, sizeof address.sun_path)};
}

bool is_name_service(std::string_view path) { return has_part(path, "/sss/pipes/"); }

}  // namespace

// The peer's path is the one that it has bound, so with systemd it is not /dev/log.
bool is_service_connection(int descriptor) {
  sockaddr_un address{};
  const std::string_view path = read_peer_path(descriptor, address);
  return is_name_service(path) || path.ends_with("/dev/log") || path.ends_with("/journal/dev-log");
}

// The client of sssd polls the socket before each read and write.
bool has_pending_request(int descriptor) {
  sockaddr_un address{};
  if (!is_name_service(read_peer_path(descriptor, address))) return false;
  for (const int queue : {SIOCINQ, SIOCOUTQ}) {
    int byte_count = 0;
    invoke_system_call(SYS_ioctl, descriptor, queue, &byte_count);
    if (byte_count > 0) return true;
  }
  return std::ranges::any_of(list_frozen_threads(),
                             [&](const ThreadState* thread) { return thread->polled_descriptor == descriptor; });
}

bool is_service_cache(std::string_view path) { return has_part(path, "/sss/mc/") || has_part(path, "/nscd/"); }

}  // namespace libra::image
