#include "tool/save_command.h"

#include <poll.h>

namespace libra {
namespace {

std::pair<std::string, ControlSocket> connect_to_job(const std::string& job_id) {
  std::vector<std::pair<std::string, ControlSocket>> jobs;
  std::string listed_ids;
  for (const auto& [id, socket_names] : list_job_sockets(JobSocketKind::kCommand)) {
    if (!job_id.empty() && id != job_id) continue;
    std::optional<ControlSocket> socket = connect_to_any_agent(socket_names);
    if (!socket) continue;
    jobs.emplace_back(id, std::move(*socket));
    listed_ids += ' ' + id;
  }
  if (jobs.size() == 1) return std::move(jobs.front());
  if (!jobs.empty())
    throw_error(ErrorClass::kArgument, "this user has several jobs on this host; name one of:{}", listed_ids);
  throw_error(ErrorClass::kOther, "this user has no running job {}with --checkpoint-dir and a node on this host",
              job_id.empty() ? "" : job_id + ' ');
}

}  // namespace

void run_save_command(ImageRequest request, const std::string& job_id, std::ostream& output) {
  auto [id, socket] = connect_to_job(job_id);
  socket.send_message(ControlService::kCheckpoint, encode(request));
  std::optional<ControlMessage> reply;
  while (!reply && !socket.is_closed()) {
    pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
    ::poll(&descriptor, 1, -1);
    reply = socket.receive_message();
  }
  if (!reply) throw_error(ErrorClass::kOther, "job {} has ended or restarted before the checkpoint", id);
  const auto result = decode<ImageCommandResult>(reply->body);
  if (!result.has_succeeded) throw_error(ErrorClass::kOther, "job {} has taken no image: {}", id, result.text);
  output << "job " << id << ": " << result.text << '\n';
}

}  // namespace libra
