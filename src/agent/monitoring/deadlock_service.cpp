#include "agent/monitoring/deadlock_service.h"

namespace libra {

DeadlockService::DeadlockService(EventLoop& loop, const HostSegments& segments, const LinkSetConfig& links,
                                 Handlers handlers)
    : segments_(segments),
      handlers_(std::move(handlers)),
      detector_(*this, segments.get_configuration().placement, links.node_index),
      links_(loop, links.select_plane(Plane::kControl), std::bind_front(&DeadlockService::handle_link_message, this)),
      status_server_(loop, links.channel.job_id, [this](const auto& reply) { collect_status(reply); }),
      tick_timer_(loop, [this] { handle_tick(); }) {
  tick_timer_.start_after(kDeadlockTickInterval);
  // An empty message opens the link now, since the network may block new connections by the time of a deadlock.
  if (links.node_index != 0) links_.send(detector_.get_parent_node(), {});
  links_.flush();
}

void DeadlockService::handle_link_message(int node_index, ByteView message) {
  if (message.empty()) return;
  const ByteView body = message.subspan(sizeof(MessageKind));
  if (static_cast<MessageKind>(message.front()) == MessageKind::kProgress)
    return handlers_.on_progress_summary(node_index, decode<ProgressSummary>(body));
  linked_nodes_.insert(node_index);
  detector_.handle_message(body);
}

void DeadlockService::handle_tick() {
  tick_timer_.start_after(kDeadlockTickInterval);
  detector_.handle_tick();
}

void DeadlockService::handle_rank_message(int local_index, ByteView body) {
  auto report = decode<WaitReport>(body);
  report.rank = segments_.get_first_rank() + local_index;
  handlers_.on_wait(local_index);
  detector_.handle_report(std::move(report));
}

// The program does not need this link, so its cut is no failure.
void DeadlockService::send_progress_summary(const ProgressSummary& summary) {
  links_.send(detector_.get_parent_node(), encode(MessageKind::kProgress), encode(summary));
  links_.flush();
}

void DeadlockService::send_message(int node_index, const Bytes& message) {
  linked_nodes_.insert(node_index);
  links_.send(node_index, encode(MessageKind::kDeadlock), message);
  links_.flush();
}

std::uint64_t DeadlockService::read_activity_count(int rank) {
  return segments_.get_rank_status(segments_.get_local_index(rank)).activity_count.load(std::memory_order_relaxed);
}

void DeadlockService::query_rank(int rank, const WaitQuery& query) {
  handlers_.on_query(segments_.get_local_index(rank), encode(query));
}

void DeadlockService::record_deadlock(int rank, const std::string& text) {
  segments_.record_deadlock(segments_.get_local_index(rank), text);
  handlers_.on_deadlock();
}

void DeadlockService::collect_status(const StatusServer::ReplyHandler& reply) {
  detector_.collect_status([this, reply](std::vector<WaitReport> reports) {
    try {
      reply(handlers_.format_status(std::move(reports)));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a long text needs a descriptor; the client gets no reply.
    }
  });
}

}  // namespace libra
