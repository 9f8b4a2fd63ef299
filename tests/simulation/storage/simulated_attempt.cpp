#include "simulation/storage/simulated_attempt.h"

#include <algorithm>

namespace libra::storage {

void SimulatedAttempt::add_node(Disk& disk, const NodeOptions& options, AgentCache& cache,
                                ArchiveExecutor* archive_executor) {
  Host& host = nodes_.emplace_back();
  Thread& thread = host.threads.emplace_back(*this, options.node_index, 0, [&host](int source, ByteView message) {
    host.node->handle_peer_message(source, message);
  });
  const auto get_busy_percent = [this, &host] { return host.busy_percent.value_or(draw_below(pace_random_, 101)); };
  host.node.emplace(Environment{disk, thread, thread, options, archive_executor, {}, get_busy_percent, &host}, cache);
}

void SimulatedAttempt::fix_pace(int node_index, Pace pace) {
  are_paces_fixed_ = true;
  get_node(node_index).set_pace(pace);
}

void SimulatedAttempt::change_paces() {
  const auto set_pace = [](Host& host, Pace pace) { host.node->set_pace(host.pace = pace); };
  if (nodes_.empty() || are_paces_fixed_) return;
  Host& host = nodes_[draw_below(pace_random_, nodes_.size())];
  if (draw_below(pace_random_, 16) == 0) set_pace(host, static_cast<Pace>(draw_below(pace_random_, 3)));
  if (draw_below(pace_random_, 2000) == 0) host.node->expedite_save();
  if (!nonempty_queues_.empty()) return;
  for (Host& other : nodes_) {
    if (other.pace == Pace::kPaused) set_pace(other, Pace::kLimited);
  }
}

bool SimulatedAttempt::run_next_event() {
  change_paces();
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

std::optional<LaneProvider::Transport> SimulatedAttempt::Host::start_lane(MessageHandler handler) {
  SimulatedAttempt& attempt = threads.front().attempt;
  if (draw_below(attempt.pace_random_, 16) == 0) return std::nullopt;
  Thread& thread = threads.emplace_back(attempt, threads.front().node_index, threads.size(), std::move(handler));
  return Transport{thread, thread};
}

void SimulatedAttempt::Thread::run_in_parallel(int task_count, int thread_count, const std::function<void(int)>& task) {
  const int first_index = thread_count > 1 ? draw_below(attempt.pace_random_, task_count) : 0;
  for (int count = 0; count < task_count; ++count) task((first_index + count) % task_count);
}

void SimulatedAttempt::Thread::send_message(int destination, ByteView header, ByteView payload) {
  LIBRA_ASSERT(destination != node_index);
  attempt.nodes_[node_index].peers.insert(destination);
  const std::size_t byte_count = std::holds_alternative<FragmentPiece>(decode<PeerHeader>(header)) ? payload.size() : 0;
  unwritten_byte_counts[destination] += byte_count;
  attempt.max_unwritten_byte_count_ = std::max(attempt.max_unwritten_byte_count_, unwritten_byte_counts[destination]);
  Bytes message(header.begin(), header.end());
  codec::write_bytes(message, payload);
  attempt.post_event({node_index, destination, lane_number},
                     [this, destination, byte_count, message = std::move(message)] {
                       unwritten_byte_counts[destination] -= byte_count;
                       attempt.nodes_[destination].threads.at(lane_number).on_message(node_index, message);
                     });
}

}  // namespace libra::storage
