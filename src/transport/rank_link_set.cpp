#include "transport/rank_link_set.h"

#include "transport/library_thread.h"
#include "transport/packet.h"

namespace libra {
namespace {

// Two intervals and the delay of an acknowledgement stay well below the peer's stall timeout.
constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Applies while a link has bytes that the kernel has not taken.
constexpr Duration kUrgentCheckInterval = std::chrono::microseconds(500);
// While the fabric has all traffic, the sockets only end connections, and their system call would double a poll's time.
constexpr Duration kIdleSocketPollInterval = std::chrono::microseconds(100);
constexpr Duration kFabricStartTimeout = std::chrono::seconds(10);
constexpr Duration kFabricStartPollInterval = std::chrono::milliseconds(1);
// One fragment. Every link may hold twice this, which counts towards the bound for an incast.
constexpr std::size_t kReadWindowSize = get_frame_size(sizeof(PacketHeader) + kMaxPayloadSize);

}  // namespace

RankLinkSet::RankLinkSet(AgentConnection& connection, LinkSet::MessageHandler handler,
                         std::function<bool(int peer_rank)> is_link_in_use,
                         std::function<void(int peer_rank, ByteView announcement)> send_announcement)
    : status_(connection.get_status()),
      doorbell_(connection.get_segment().get_doorbell(connection.get_local_index())),
      broker_(
          connection, loop_,
          [this](int peer_rank) { return links_.contains(peer_rank) ? &links_.at(peer_rank) : nullptr; },
          [this](const fabric::EndpointSettings& settings) { fabric_ ? fabric_->handle_settings(settings) : void(); }),
      context_{loop_, std::bind_front(&BrokerClient::create_connector, &broker_), std::move(handler), kReadWindowSize} {
  context_.on_blocked = [this, is_link_in_use = std::move(is_link_in_use)](int peer_rank, Duration blocked_time) {
    if (is_link_in_use(peer_rank)) broker_.report_blockage(peer_rank, blocked_time);
  };
  if (connection.get_segment().get_configuration().has_fabric) create_fabric(connection, std::move(send_announcement));
  start_library_thread([this] { run_thread(); });
  if (fabric_) fabric_->start();
}

void RankLinkSet::create_fabric(AgentConnection& connection, std::function<void(int, ByteView)> send_announcement) {
  fabric_.emplace(mutex_, loop_,
                  fabric::StreamSet::Handlers{
                      std::move(send_announcement), std::bind_front(&BrokerClient::report_fabric_error, &broker_),
                      std::bind_front(&RankMeter::add_fabric_bytes, &connection.get_status().meter),
                      std::bind_front(&BrokerClient::report_fabric_use, &broker_)},
                  connection.get_segment().get_configuration().takes_images);
  context_.create_bypass = std::bind_front(&fabric::StreamSet::create_bypass, &fabric_->get_streams());
}

void RankLinkSet::wait_for_fabric() {
  for (const TimePoint deadline = Clock::now() + kFabricStartTimeout; Clock::now() < deadline;) {
    Lock lock(mutex_);
    poll();
    if (!fabric_->is_starting()) return;
    lock.unlock();
    std::this_thread::sleep_for(kFabricStartPollInterval);
  }
}

void RankLinkSet::handle_announcement(int peer_rank, ByteView announcement) {
  fabric_ ? fabric_->get_streams().handle_announcement(peer_rank, announcement) : broker_.report_fabric_error("");
}

Link& RankLinkSet::add_link(int peer_rank, FileDescriptor reserved_descriptor) {
  return links_.try_emplace(peer_rank, context_, peer_rank, std::move(reserved_descriptor)).first->second;
}

void RankLinkSet::flush(Link& link) {
  has_flushed_ = true;
  link.flush();
  if (context_.queued_byte_count > 0) shorten_check_interval();
}

// Once the thread has taken over, it waits for the loop only.
void RankLinkSet::flush_later(Link& link) {
  if (!std::exchange(link.is_dirty, true)) dirty_links_.push_back(&link);
  if (std::exchange(has_thread_taken_over_, false)) loop_.post([] {});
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
  return poll_links();
}

bool RankLinkSet::poll_links() {
  if (!fabric_) return loop_.run_once(Duration::zero());
  fabric::StreamSet& streams = fabric_->get_streams();
  const bool has_progress = streams.poll();
  const TimePoint now = Clock::now();
  if (now < next_socket_poll_time_) return has_progress;
  const bool has_socket_progress = loop_.run_once(Duration::zero());
  if (!has_socket_progress && streams.has_all_traffic()) next_socket_poll_time_ = now + kIdleSocketPollInterval;
  return has_progress || has_socket_progress;
}

Duration RankLinkSet::prepare_sleep(Duration timeout) {
  next_socket_poll_time_ = {};
  return loop_.limit_timeout(fabric_ ? fabric_->get_streams().prepare_sleep(timeout) : timeout);
}

void RankLinkSet::sleep(Duration timeout) {
  Lock lock(mutex_);
  timeout = prepare_sleep(timeout);
  lock.unlock();
  doorbell_.sleep(loop_.get_descriptor(), timeout);
}

// A program that has just sent is about to poll. The thread then waits once more, since each packet that it read would
// cost a copy, and the program would wait for the lock.
void RankLinkSet::run_thread() {
  ::pthread_setname_np(::pthread_self(), "libra-links");
  TimePoint poll_time = Clock::now();  // of the latest check that found a poll
  for (Lock lock(mutex_);;) {
    thread_condition_.wait(lock, [this] { return !is_stopped_ && status_.phase.load() != RankPhase::kFinalized; });
    const bool has_polled = std::exchange(has_polled_, false) || doorbell_.is_sleeping();
    has_polled ? void(poll_time = Clock::now()) : flush_dirty_links();
    is_urgent_ = context_.queued_byte_count > 0;
    has_thread_taken_over_ = !has_polled && (is_urgent_ || Clock::now() - poll_time >= kCheckInterval);
    if (!has_thread_taken_over_) {
      if (!is_urgent_) thread_condition_.wait_until(lock, poll_time + kCheckInterval, [this] { return is_urgent_; });
      if (is_urgent_) thread_condition_.wait_for(lock, kUrgentCheckInterval);
      continue;
    }
    poll_links();
    has_flushed_ = false;
    const Duration timeout = prepare_sleep(2 * kCheckInterval);
    lock.unlock();
    pollfd descriptor{loop_.get_descriptor(), POLLIN};
    wait_for_descriptors({&descriptor, 1}, timeout);
    lock.lock();
    if (!std::exchange(has_thread_taken_over_, false) || has_flushed_)
      thread_condition_.wait_for(lock, kUrgentCheckInterval);
  }
}

}  // namespace libra
