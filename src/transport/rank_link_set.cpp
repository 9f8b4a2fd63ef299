#include "transport/rank_link_set.h"

#include "transport/library_thread.h"
#include "transport/link_messages.h"
#include "transport/packet.h"

namespace libra {
namespace {

// Two intervals and the delay of an acknowledgement stay well below the peer's stall timeout.
constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Applies while a link has bytes that the kernel has not taken.
constexpr Duration kUrgentCheckInterval = std::chrono::microseconds(500);
// A request or its answer is lost if the control socket is full or the rank has no descriptor left.
constexpr Duration kRequestInterval = std::chrono::seconds(1);
// One fragment. Every link may hold twice this, which counts towards the bound for an incast.
constexpr std::size_t kReadWindowSize = get_frame_size(sizeof(PacketHeader) + kMaxPayloadSize);

}  // namespace

// Has the agent connect to a peer for as long as this object exists.
class RankLinkSet::AgentConnector {
 public:
  AgentConnector(RankLinkSet& set, int peer_rank, std::uint64_t generation)
      : set_(set), peer_rank_(peer_rank), generation_(generation), timer_(set.loop_, [this] { send_request(); }) {
    send_request();
  }
  ~AgentConnector() { set_.request_connection(peer_rank_, ConnectionRequest::kCancellation); }

 private:
  void send_request() {
    set_.request_connection(peer_rank_, generation_);
    timer_.start_after(kRequestInterval);
  }

  RankLinkSet& set_;
  int peer_rank_;
  std::uint64_t generation_;
  Timer timer_;
};

RankLinkSet::RankLinkSet(AgentConnection& connection, LinkSet::MessageHandler handler)
    : rank_(connection.get_rank()),
      status_(connection.get_status()),
      context_{loop_,
               [this](int peer_rank, std::uint64_t generation) {
                 return std::make_shared<AgentConnector>(*this, peer_rank, generation);
               },
               std::move(handler), kReadWindowSize},
      doorbell_(connection.get_segment().get_doorbell(rank_ - connection.get_segment().get_first_rank())) {
  auto [own_end, agent_end] = ControlSocket::create_pair();
  connection.send_message(ControlService::kLink, {}, agent_end.get_descriptor());
  agent_socket_.emplace(std::move(own_end));
  agent_watch_.emplace(loop_, agent_socket_->get_descriptor(), EPOLLIN, [this](std::uint32_t) { adopt_connections(); });
  start_library_thread([this] { run_thread(); });
}

Link& RankLinkSet::add_link(int peer_rank) { return links_.try_emplace(peer_rank, context_, peer_rank).first->second; }

void RankLinkSet::flush(Link& link) {
  link.flush();
  if (context_.queued_byte_count > 0) shorten_check_interval();
}

// Once the thread has taken over, it waits for the sockets only.
void RankLinkSet::flush_later(Link& link) {
  if (has_thread_taken_over_) return flush(link);
  if (!std::exchange(link.is_dirty, true)) dirty_links_.push_back(&link);
  shorten_check_interval();
}

void RankLinkSet::flush_dirty_links() {
  for (; !dirty_links_.empty(); dirty_links_.pop_back()) {
    dirty_links_.back()->is_dirty = false;
    flush(*dirty_links_.back());
  }
}

void RankLinkSet::shorten_check_interval() {
  if (!std::exchange(is_urgent_, true)) thread_condition_.notify_one();
}

bool RankLinkSet::poll() {
  has_polled_ = true;
  flush_dirty_links();
  return loop_.run_once(Duration::zero());
}

void RankLinkSet::sleep(Duration timeout) {
  Lock lock(mutex_);
  timeout = loop_.limit_timeout(timeout);
  lock.unlock();
  doorbell_.sleep(loop_.get_descriptor(), timeout);
}

void RankLinkSet::request_connection(int peer_rank, std::uint64_t generation) const {
  agent_socket_->send_message(ControlService::kLink, encode(ConnectionRequest{peer_rank, generation}), -1,
                              /*should_block=*/false);
}

void RankLinkSet::adopt_connections() {
  while (auto message = agent_socket_->receive_message()) {
    const auto [identity, keys] = decode<ConnectionHandover>(message->body);
    const auto entry = links_.find(identity.source_node == rank_ ? identity.destination_node : identity.source_node);
    if (entry == links_.end() || !message->attachment) continue;
    entry->second.adopt_connection({std::move(message->attachment), identity, keys});
  }
  if (agent_socket_->is_closed()) agent_watch_.reset();
}

void RankLinkSet::run_thread() {
  ::pthread_setname_np(::pthread_self(), "libra-links");
  for (Lock lock(mutex_);;) {
    thread_condition_.wait(lock, [this] { return !is_stopped_ && status_.phase.load() != RankPhase::kFinalized; });
    has_thread_taken_over_ = !std::exchange(has_polled_, false) && !doorbell_.is_sleeping();
    if (!has_thread_taken_over_) {
      is_urgent_ = context_.queued_byte_count > 0;
      if (!is_urgent_) thread_condition_.wait_for(lock, kCheckInterval, [this] { return is_urgent_; });
      if (is_urgent_) thread_condition_.wait_for(lock, kUrgentCheckInterval);
      continue;
    }
    flush_dirty_links();
    loop_.run_once(Duration::zero());
    const Duration timeout = loop_.limit_timeout(2 * kCheckInterval);
    lock.unlock();
    pollfd descriptor{loop_.get_descriptor(), POLLIN};
    wait_for_descriptors({&descriptor, 1}, timeout);
    lock.lock();
  }
}

}  // namespace libra
