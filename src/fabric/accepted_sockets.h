// The tcp provider of libfabric 1.17 does not close a socket that it has accepted if the handshake is incomplete. That
// socket would prevent every later image.
#pragma once

#include <optional>

#include "network/address.h"

namespace libra::fabric {

// Destroy it after the provider's objects.
class AcceptedSocketCloser {
 public:
  AcceptedSocketCloser() = default;
  AcceptedSocketCloser(const AcceptedSocketCloser&) = delete;
  AcceptedSocketCloser& operator=(const AcceptedSocketCloser&) = delete;
  // Closes the sockets that are still bound to the listener's address.
  ~AcceptedSocketCloser();

  void set_listener_address(const Address& address) { listener_address_ = address; }

 private:
  std::optional<Address> listener_address_;
};

}  // namespace libra::fabric
