#include "transport/socket_doorbell.h"

#include <sys/random.h>
#include <sys/socket.h>

#include "base/error.h"
#include "image/freeze_hold.h"

namespace libra {
namespace {

// The timeout of a rank that some process of its node cannot wake.
constexpr Duration kUnreachableTimeout = std::chrono::milliseconds(1);

// A sockaddr_un in the abstract namespace.
struct DoorbellAddress {
  std::uint16_t family = AF_UNIX;
  char prefix[6] = {'\0', 'l', 'i', 'b', 'r', 'a'};
  std::uint64_t name = 0;

  const sockaddr* get_generic() const { return reinterpret_cast<const sockaddr*>(this); }
};

int create_datagram_socket() {
  const FreezeHold hold;
  const int socket = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket >= 0) mark_library_socket(socket);
  return socket;
}

bool send_empty_datagram(int socket, std::uint64_t name) {
  const DoorbellAddress address{.name = name};
  return ::sendto(socket, nullptr, 0, 0, address.get_generic(), sizeof address) >= 0;
}

}  // namespace

// A restore loses a datagram that was queued. It takes a new name, since the saved process may still have the old one.
SocketDoorbell::SocketDoorbell(Doorbell& doorbell)
    : doorbell_(doorbell), socket_(check_system_call(create_datagram_socket(), "create the doorbell socket")) {
  const FreezeHold hold;
  if (!bind_new_name()) throw_system_error("bind the doorbell socket");
  renewal_.emplace("the doorbell socket",
                   [this] { return bind_new_name() && send_empty_datagram(socket_.get(), doorbell_.socket_name); });
}

bool SocketDoorbell::bind_new_name() {
  if (::getrandom(&doorbell_.socket_name, sizeof doorbell_.socket_name, 0) < 0) return false;
  const DoorbellAddress address{.name = doorbell_.socket_name};
  return ::bind(socket_.get(), address.get_generic(), sizeof address) == 0;
}

void SocketDoorbell::sleep(int descriptor, Duration timeout) {
  std::uint32_t announced_state = 1;
  if (!doorbell_.is_sleeping.compare_exchange_strong(announced_state, kSleepState)) return;
  pollfd descriptors[] = {{socket_.get(), POLLIN}, {descriptor, POLLIN}};
  wait_for_descriptors(descriptors, doorbell_.is_unreachable.load() ? std::min(timeout, kUnreachableTimeout) : timeout);
  if (descriptors[0].revents != 0) ::recv(socket_.get(), nullptr, 0, 0);
}

// The call fails if the caller is in another network namespace or has no descriptor left, or if a restore has just
// changed the name.
void SocketDoorbell::wake_owner(Doorbell& doorbell) {
  static const int socket = create_datagram_socket();
  const std::uint64_t name = doorbell.socket_name;
  if (!send_empty_datagram(socket, name) && doorbell.socket_name == name) doorbell.is_unreachable.store(true);
}

void wait_for_descriptors(std::span<pollfd> descriptors, Duration timeout) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec relative_timeout{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  ::ppoll(descriptors.data(), descriptors.size(), &relative_timeout, nullptr);
}

}  // namespace libra
