#pragma once

#include <list>

#include "agent/moves/move_notices.h"
#include "network/event_loop.h"
#include "transport/command_socket.h"

namespace libra {

// Takes the requests of `libra drain`.
class DrainCommandServer {
 public:
  using ReplySender = std::function<void(const MoveResult&)>;
  using CommandHandler = std::function<void(const DrainCommand&, const ReplySender& reply)>;

  DrainCommandServer(EventLoop& loop, std::uint64_t job_id, CommandHandler on_command);

 private:
  struct Client {
    explicit Client(ControlSocket connection) : socket(std::make_shared<ControlSocket>(std::move(connection))) {}

    std::shared_ptr<ControlSocket> socket;  // the reply keeps it
    std::optional<Watch> watch;
  };

  void accept_client();
  void read_command(std::list<Client>::iterator client);

  EventLoop& loop_;
  CommandHandler on_command_;
  FileDescriptor listener_;
  Watch watch_;
  std::list<Client> clients_;  // whose command has not arrived
};

}  // namespace libra
