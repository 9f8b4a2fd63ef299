#pragma once

#include <list>

#include "network/event_loop.h"
#include "transport/command_socket.h"

namespace libra {

// Takes the requests of `libra save` and `libra stop`, and answers each with the result of a later round.
class ImageCommandServer {
 public:
  ImageCommandServer(EventLoop& loop, std::uint64_t job_id, std::function<void(ImageRequest)> on_request);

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
  Watch watch_;
  std::list<Client> clients_;
};

}  // namespace libra
