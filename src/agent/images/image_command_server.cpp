#include "agent/images/image_command_server.h"

#include "storage/failure.h"

namespace libra {
namespace {

constexpr std::size_t kMaxClientCount = 16;

}  // namespace

ImageCommandServer::ImageCommandServer(EventLoop& loop, std::uint64_t job_id)
    : loop_(loop),
      listener_(open_job_listener(JobSocketKind::kCommand, job_id)),
      watch_(std::in_place, loop, listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_client(); }) {}

void ImageCommandServer::set_request_handler(std::function<void(ImageRequest)> on_request) {
  on_request_ = std::move(on_request);
  repeat_requests();
}

void ImageCommandServer::repeat_requests() {
  std::optional<ImageRequest> request;
  for (Client& client : clients_) {
    client.is_served = false;
    request = std::max(request, client.request);
  }
  if (request) on_request_(*request);
}

void ImageCommandServer::close_sockets(bool has_node_moved) {
  watch_.reset();
  listener_ = {};
  for (Client& client : clients_) client.is_served = has_node_moved;
  answer_served_clients({false, "its node has left this host; repeat the command on another one", true});
  clients_.clear();
}

void ImageCommandServer::handle_round_start(ImageRequest purpose) {
  for (Client& client : clients_) client.is_served |= client.request && *client.request <= purpose;
}

void ImageCommandServer::answer_served_clients(const ImageCommandResult& result) {
  clients_.remove_if([&](const Client& client) {
    if (client.is_served) client.socket.send_message(ControlService::kCheckpoint, encode(result), -1, false);
    return client.is_served;
  });
}

void ImageCommandServer::accept_client() {
  std::optional<ControlSocket> socket = accept_job_client(listener_.get());
  if (!socket || clients_.size() == kMaxClientCount) return;
  const auto client = clients_.emplace(clients_.end(), std::move(*socket));
  client->watch.emplace(loop_, client->socket.get_descriptor(), EPOLLIN,
                        [this, client](std::uint32_t) { read_request(client); });
}

void ImageCommandServer::read_request(std::list<Client>::iterator client) {
  std::optional<ImageRequest> request;
  storage::capture_failure([&] {
    if (const auto message = client->socket.receive_message()) request = decode<ImageRequest>(message->body);
  });
  if (!request || *request > ImageRequest::kStop) {
    clients_.erase(client);
    return;
  }
  client->request = request;
  on_request_(*request);
}

}  // namespace libra
