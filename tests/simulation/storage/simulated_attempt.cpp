#include "simulation/storage/simulated_attempt.h"

#include <algorithm>

namespace libra::storage {

void SimulatedAttempt::add_node(Disk& disk, const NodeOptions& options, AgentCache& cache,
                                ArchiveExecutor* archive_executor) {
  Host& host = nodes_.emplace_back(*this, options.node_index);
  host.node.emplace(Environment{disk, host, host, options, archive_executor}, cache);
}

bool SimulatedAttempt::run_next_event() {
  if (nonempty_queues_.empty()) return false;
  std::swap(nonempty_queues_[draw_below(random_, nonempty_queues_.size())], nonempty_queues_.back());
  EventQueue& queue = *nonempty_queues_.back();
  const std::function<void()> event = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) nonempty_queues_.pop_back();
  event();
  return true;
}

std::size_t SimulatedAttempt::get_max_peer_count() const {
  std::size_t max_count = 0;
  for (const Host& host : nodes_) max_count = std::max(max_count, host.peers.size());
  return max_count;
}

void SimulatedAttempt::post_event(const Link& link, std::function<void()> event) {
  EventQueue& queue = queues_[link];
  if (queue.empty()) nonempty_queues_.push_back(&queue);
  queue.push_back(std::move(event));
}

void SimulatedAttempt::Host::send_message(int destination, ByteView header, ByteView payload) {
  LIBRA_ASSERT(destination != node_index);
  peers.insert(destination);
  const std::size_t byte_count = std::holds_alternative<FragmentPiece>(decode<PeerHeader>(header)) ? payload.size() : 0;
  unwritten_byte_counts[destination] += byte_count;
  attempt.max_unwritten_byte_count_ = std::max(attempt.max_unwritten_byte_count_, unwritten_byte_counts[destination]);
  Bytes message(header.begin(), header.end());
  codec::write_bytes(message, payload);
  attempt.post_event({node_index, destination}, [this, destination, byte_count, message = std::move(message)] {
    unwritten_byte_counts[destination] -= byte_count;
    attempt.get_node(destination).handle_peer_message(node_index, message);
  });
}

}  // namespace libra::storage
