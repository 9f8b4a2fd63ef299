#pragma once

#include <functional>
#include <optional>

#include "network/event_loop.h"
#include "transport/control_socket.h"

namespace libra {

// The agent's end of a rank's control socket. It never blocks. A rank that has called MPI_Init kills itself when this
// object is destroyed.
class RankChannel {
 public:
  RankChannel(EventLoop& loop, ControlSocket socket, std::function<void(ControlMessage)> on_message);

  // Returns false if the rank has closed the socket or has let it fill up.
  bool send_message(const ControlMessage& message) const;
  // Runs the handler for each queued message.
  void read_messages();
  // The channel is of no further use.
  ControlSocket release_socket() {
    watch_.reset();
    return std::move(socket_);
  }

 private:
  ControlSocket socket_;
  std::function<void(ControlMessage)> on_message_;
  std::optional<Watch> watch_;
};

}  // namespace libra
