#include "tool/status_command.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/clock.h"
#include "transport/job_socket.h"

namespace libra {
namespace {

constexpr int kReplyTimeoutMs = 5000;

// A reply is one datagram, so one that does not decode has another format.
std::string decode_reply(ControlSocket& socket) {
  try {
    if (const std::optional<ControlMessage> message = socket.receive_message())
      return decode<std::string>(message->body);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the text below reports it.
  }
  return "it runs another version of Libra; use the libra command of that version\n";
}

std::string read_status(ControlSocket& socket, TimePoint deadline) {
  pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline - Clock::now(), Duration()));
  ::poll(&descriptor, 1, static_cast<int>(timeout.count()));
  char byte = 0;
  const ssize_t size = ::recv(socket.get_descriptor(), &byte, 1, MSG_PEEK | MSG_DONTWAIT);
  if (size > 0) return decode_reply(socket);
  if (size == 0 || errno != EAGAIN) return "it is ending or restarting\n";
  return format_text("no reply within {} s: a node is paused or unreachable\n", kReplyTimeoutMs / 1000);
}

}  // namespace

// All jobs are asked first, so that their timeouts overlap.
void run_status_command(std::ostream& output) {
  std::vector<std::pair<std::string, ControlSocket>> jobs;
  for (const auto& [job_id, socket_names] : list_job_sockets(JobSocketKind::kStatus)) {
    if (auto socket = connect_to_any_agent(socket_names)) jobs.emplace_back(job_id, std::move(*socket));
  }
  if (jobs.empty()) throw_error(ErrorClass::kOther, "this user has no running job with a node on this host");
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(kReplyTimeoutMs);
  for (auto& [job_id, socket] : jobs) output << "job " << job_id << ": " << read_status(socket, deadline);
}

}  // namespace libra
