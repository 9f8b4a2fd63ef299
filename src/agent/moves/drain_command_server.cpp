#include "agent/moves/drain_command_server.h"

#include "storage/failure.h"

namespace libra {
namespace {

constexpr std::size_t kMaxClientCount = 16;

std::string describe_result(const MoveResult& result) {
  if (!result.has_succeeded)
    return (result.is_unconfirmed ? "not finished the drain: " : "moved no node: ") + result.text;
  if (result.pause_s == 0) return result.text;
  return format_text("{}: the ranks stood still for {:.3f} s", result.text, result.pause_s);
}

}  // namespace

DrainCommandServer::DrainCommandServer(EventLoop& loop, std::uint64_t job_id, CommandHandler on_command)
    : loop_(loop),
      on_command_(std::move(on_command)),
      listener_(open_job_listener(JobSocketKind::kDrain, job_id)),
      watch_(loop, listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_client(); }) {}

void DrainCommandServer::accept_client() {
  std::optional<ControlSocket> socket = accept_job_client(listener_.get());
  if (!socket || clients_.size() == kMaxClientCount) return;
  const auto client = clients_.emplace(clients_.end(), std::move(*socket));
  client->watch.emplace(loop_, client->socket->get_descriptor(), EPOLLIN,
                        [this, client](std::uint32_t) { read_command(client); });
}

void DrainCommandServer::read_command(std::list<Client>::iterator client) {
  const std::shared_ptr<ControlSocket> socket = client->socket;
  clients_.erase(client);
  DrainCommand command;
  storage::capture_failure([&] {
    if (const auto message = socket->receive_message()) command = decode<DrainCommand>(message->body);
  });
  if (command.host_names.empty()) return;
  on_command_(command, [socket](const MoveResult& result) {
    storage::capture_failure([&] {
      socket->send_message(ControlService::kCheckpoint,
                           encode(ImageCommandResult{result.has_succeeded, describe_result(result)}), -1, false);
    });
  });
}

}  // namespace libra
