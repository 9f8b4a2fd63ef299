#include "transport/agent_connection.h"

#include <fcntl.h>
#include <poll.h>

#include <csignal>
#include <cstdlib>

#include "base/output_descriptors.h"
#include "transport/foreign_launcher.h"
#include "transport/library_thread.h"
#include "transport/overloaded_host.h"
#include "transport/rank_inheritance.h"

namespace libra {
namespace {

int read_integer_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) throw_error(ErrorClass::kOther, "the environment variable {} from mpiexec is missing", name);
  return std::atoi(value);
}

// Programs that the rank starts inherit neither the descriptor nor its number.
FileDescriptor take_inherited_descriptor(const char* variable) {
  const int descriptor = read_integer_variable(variable);
  check_inherited_descriptor(variable, descriptor);
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  ::setenv(variable, "", 1);
  return FileDescriptor(descriptor);
}

std::optional<ControlSocket> open_control_socket() {
  reserve_standard_descriptors();
  discard_stale_inheritance();
  attach_to_foreign_launcher();
  if (!has_inherited_segment()) return std::nullopt;
  remove_launcher_variables();
  return ControlSocket(take_inherited_descriptor(kControlDescriptorVariable));
}

NodeSegment open_segment(bool has_agent) {
  if (!has_agent) return NodeSegment::create({Placement::create_even(1, 1)});
  FileDescriptor memory = take_inherited_descriptor(kSegmentDescriptorVariable);
  return NodeSegment::attach(std::move(memory), take_inherited_descriptor(kDoorbellDescriptorVariable));
}

// Also ends the rank when its agent is gone, which covers ranks that a wrapper script started.
[[noreturn]] void run_heartbeat(RankStatus* status, int control_descriptor, int interval_ms) {
  for (pollfd control{control_descriptor, 0, 0};; status->heartbeat_count.fetch_add(1, std::memory_order_relaxed)) {
    if (::poll(&control, 1, interval_ms) <= 0) continue;
    if ((control.revents & POLLHUP) != 0) end_abandoned_rank();
    control.fd = -1;  // The program closed the descriptor.
  }
}

}  // namespace

AgentConnection::AgentConnection() : socket_(open_control_socket()), segment_(open_segment(has_agent())) {
  if (!has_agent()) return;
  rank_ = read_integer_variable("LIBRA_RANK");
  if (rank_ < segment_.get_first_rank() || rank_ >= segment_.get_first_rank() + segment_.get_local_rank_count()) {
    throw_error(ErrorClass::kOther, "LIBRA_RANK={} is not a rank of this node", rank_);
  }
  RankPhase expected_phase = RankPhase::kBeforeInit;
  if (!get_status().phase.compare_exchange_strong(expected_phase, RankPhase::kRunning)) {
    throw_error(ErrorClass::kOther, "another process has already called MPI_Init as rank {}", rank_);
  }
  start_library_thread(std::bind_front(run_heartbeat, &get_status(), socket_->get_descriptor(),
                                       segment_.get_configuration().heartbeat_interval_ms));
  lower_rank_priority(segment_);  // The heartbeat thread keeps its priority.
}

void AgentConnection::send_message(ControlService service, ByteView body, int attachment) const {
  if (socket_) socket_->send_message(service, body, attachment);
}

std::optional<ControlMessage> AgentConnection::receive_message(ControlService service) {
  const std::uint32_t notification_count = get_status().notification_count.load();
  if (std::exchange(seen_notification_count_, notification_count) != notification_count) {
    while (auto message = socket_->receive_message()) received_messages_.push_back(std::move(*message));
  }
  const auto position = std::find_if(received_messages_.begin(), received_messages_.end(),
                                     [&](const ControlMessage& message) { return message.service == service; });
  if (position == received_messages_.end()) return std::nullopt;
  ControlMessage message = std::move(*position);
  received_messages_.erase(position);
  return message;
}

}  // namespace libra
