#pragma once

#include <list>

#include "network/event_loop.h"
#include "transport/command_socket.h"

namespace libra {

// Takes the requests of `libra save` and `libra stop`, and answers each with the result of a later round. It passes
// from one attempt to the next in a move. A restart ends it, since the state that the user asked to save is lost.
class ImageCommandServer {
 public:
  ImageCommandServer(EventLoop& loop, std::uint64_t job_id);

  // Also calls `on_request` for the clients that wait.
  void set_request_handler(std::function<void(ImageRequest)> on_request);
  // No round has served the waiting clients.
  void repeat_requests();
  // This host has no node any more. After a move, the clients can ask another agent.
  void close_sockets(bool has_node_moved);
  // The round serves the requests so far that `purpose` includes.
  void handle_round_start(ImageRequest purpose);
  void answer_served_clients(const ImageCommandResult& result);

 private:
  struct Client {
    explicit Client(ControlSocket connection) : socket(std::move(connection)) {}

    ControlSocket socket;
    std::optional<Watch> watch;
    std::optional<ImageRequest> request;
    bool is_served = false;
  };

  void accept_client();
  void read_request(std::list<Client>::iterator client);

  EventLoop& loop_;
  std::function<void(ImageRequest)> on_request_;
  FileDescriptor listener_;
  std::optional<Watch> watch_;
  std::list<Client> clients_;
};

}  // namespace libra
