#include "p2p/engine_inspector.h"

#include "p2p/wait_loop.h"

namespace libra {

std::vector<std::vector<PendingOperation>> EngineInspector::list_task_operations() const {
  std::vector<std::vector<PendingOperation>> lists;
  for (const Ref<Task>& task : tasks_.get_tasks()) {
    // No other task sends library messages, so the progress of one cannot release another rank.
    if (task->get_activity() == Activity::kCollective) task->collect_pending_operations(lists.emplace_back());
  }
  return lists;
}

std::vector<PendingCall> EngineInspector::list_pending_calls(std::size_t max_count) const {
  const std::span<const Ref<Task>> tasks = tasks_.get_tasks();
  std::vector<PendingCall> calls;
  for (auto task = tasks.rbegin(); task != tasks.rend() && calls.size() < max_count; ++task) {
    if (std::optional<PendingCall> call = (*task)->describe_call()) calls.push_back(std::move(*call));
  }
  return calls;
}

std::set<int> EngineInspector::list_staged_destinations() const {
  std::set<int> ranks;
  hub_.peers.visit_peers([&](const Peer& peer) {
    if (peer.staged_message_count > 0) ranks.insert(peer.rank);
  });
  return ranks;
}

SendBufferUsage EngineInspector::get_send_buffer_usage() const {
  SendBufferUsage usage{.has_staged_any = hub_.sender.has_staged_any()};
  hub_.peers.visit_peers([&](const Peer& peer) {
    if (peer.awaited_byte_count > 0) usage.awaited_byte_counts[peer.rank] = peer.awaited_byte_count;
  });
  return usage;
}

std::vector<PeerTraffic> EngineInspector::list_peer_traffic() const {
  std::vector<PeerTraffic> traffic;
  const std::set<int> active_sources = hub_.receiver.list_active_sources();
  hub_.peers.visit_peers([&](const Peer& peer) {
    traffic.push_back({peer.rank, peer.sent_packet_count, peer.received_packet_count, hub_.outbox.has_backlog(peer),
                       active_sources.contains(peer.rank)});
  });
  return traffic;
}

std::span<const Wait* const> EngineInspector::get_thread_waits() const { return loop_.get_thread_waits(); }

std::uint64_t EngineInspector::count_operation_events() const {
  return hub_.status.activity_count.load(std::memory_order_relaxed) + hub_.sender.get_completed_user_send_count() +
         hub_.receiver.get_received_user_message_count() + hub_.receiver.get_delivered_fragment_count();
}

void EngineInspector::enable_polling_meter() const { loop_.get_polling_meter().enable(); }

Duration EngineInspector::get_polling_time() const {
  const ThreadLock* lock = loop_.get_thread_lock();
  return loop_.get_polling_meter().get_polling_time(lock != nullptr ? lock->get_yield_count() : 0);
}

std::string EngineInspector::describe_buffering_limit(const PendingOperation& send) const {
  return hub_.sender.describe_buffering_limit(send.byte_count);
}

}  // namespace libra
