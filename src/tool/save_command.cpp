#include "tool/save_command.h"

#include <poll.h>

namespace libra {
namespace {

std::pair<std::string, ControlSocket> connect_to_job(JobSocketKind kind, const std::string& job_id) {
  std::vector<std::pair<std::string, ControlSocket>> jobs;
  std::string listed_ids;
  for (const auto& [id, socket_names] : list_job_sockets(kind)) {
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

// `missing_result` and `failure` complete the texts of the errors.
void run_job_command(JobSocketKind kind, const std::string& job_id, ByteView request, const char* missing_result,
                     const char* failure, std::ostream& output) {
  auto [id, socket] = connect_to_job(kind, job_id);
  socket.send_message(ControlService::kCheckpoint, request);
  std::optional<ControlMessage> reply;
  while (!reply && !socket.is_closed()) {
    pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
    ::poll(&descriptor, 1, -1);
    reply = socket.receive_message();
  }
  if (!reply) throw_error(ErrorClass::kOther, "job {} has {}", id, missing_result);
  const auto result = decode<ImageCommandResult>(reply->body);
  if (!result.has_succeeded) throw_error(ErrorClass::kOther, "job {} has {}: {}", id, failure, result.text);
  output << "job " << id << ": " << result.text << '\n';
}

}  // namespace

void run_save_command(ImageRequest request, const std::string& job_id, std::ostream& output) {
  run_job_command(JobSocketKind::kCommand, job_id, encode(request), "ended or restarted before the checkpoint",
                  "taken no image", output);
}

void run_drain_command(const std::vector<std::string>& host_names, const std::string& job_id, std::ostream& output) {
  run_job_command(JobSocketKind::kDrain, job_id, encode(DrainCommand{host_names}), "ended on this host before the move",
                  "moved no node", output);
}

}  // namespace libra
