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

std::optional<ImageCommandResult> send_request(ControlSocket& socket, ByteView request) {
  socket.send_message(ControlService::kCheckpoint, request);
  std::optional<ControlMessage> reply;
  while (!reply && !socket.is_closed()) {
    pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
    ::poll(&descriptor, 1, -1);
    reply = socket.receive_message();
  }
  return reply ? std::optional(decode<ImageCommandResult>(reply->body)) : std::nullopt;
}

// `missing_result` and `failure_prefix` complete the texts of the errors. A machine with virtual nodes has further
// agents of the job.
void run_job_command(JobSocketKind kind, const std::string& job_id, ByteView request, const char* missing_result,
                     const char* failure_prefix, std::ostream& output) {
  auto [id, socket] = connect_to_job(kind, job_id);
  std::optional<ImageCommandResult> result = send_request(socket, request);
  while (result && result->should_ask_other_agent) {
    std::optional<ControlSocket> other_socket = connect_to_any_agent(list_job_sockets(kind)[id]);
    if (!other_socket) break;
    result = send_request(*other_socket, request);
  }
  if (!result) throw_error(ErrorClass::kOther, "job {} has {}", id, missing_result);
  if (!result->has_succeeded) throw_error(ErrorClass::kOther, "job {} has {}{}", id, failure_prefix, result->text);
  output << "job " << id << ": " << result->text << '\n';
}

}  // namespace

void run_save_command(ImageRequest request, const std::string& job_id, std::ostream& output) {
  run_job_command(JobSocketKind::kCommand, job_id, encode(request), "ended or restarted before the checkpoint",
                  "taken no image: ", output);
}

void run_drain_command(const std::vector<std::string>& host_names, const std::string& job_id, std::ostream& output) {
  run_job_command(JobSocketKind::kDrain, job_id, encode(DrainCommand{host_names}), "ended on this host before the move",
                  "", output);
}

}  // namespace libra
