// A rank with sockets cannot sleep on its futex. It sleeps in ppoll, and a datagram to a socket in the abstract
// namespace wakes it, so that no process needs a descriptor for each rank of its node.
#pragma once

#include <poll.h>

#include <span>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "image/renewal.h"
#include "transport/node_segment.h"

namespace libra {

class SocketDoorbell {
 public:
  // The value of Doorbell::is_sleeping during `sleep`.
  static constexpr std::uint32_t kSleepState = 2;

  explicit SocketDoorbell(Doorbell& doorbell);

  // Replaces Port::sleep. Also returns when `descriptor` is readable.
  void sleep(int descriptor, Duration timeout);
  bool is_sleeping() const { return doorbell_.is_sleeping.load() == kSleepState; }

  // Ends the sleep of the doorbell's owner.
  static void wake_owner(Doorbell& doorbell);

 private:
  bool bind_new_name();

  Doorbell& doorbell_;
  FileDescriptor socket_;
  std::optional<Renewal> renewal_;
};

// Returns when an entry of `descriptors` is ready, after `timeout`, or after a signal.
void wait_for_descriptors(std::span<pollfd> descriptors, Duration timeout);

}  // namespace libra
