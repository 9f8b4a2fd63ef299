#include "p2p/progress_request.h"

namespace libra {
namespace {

constexpr Duration kLocalDelay = std::chrono::microseconds(20);
constexpr Duration kRemoteDelay = std::chrono::microseconds(200);
// On a slow network, or if the peer may be waiting for a core.
constexpr Duration kLongDelay = std::chrono::milliseconds(3);
constexpr int kDelayFactor = 4;
// Longer, because a sender in a halo exchange is often between two calls for a moment.
constexpr Duration kLocalSenderDelay = std::chrono::microseconds(100);
constexpr Duration kRemoteSenderDelay = std::chrono::milliseconds(1);
constexpr std::size_t kMaxWokenSenderCount = 64;

void request_progress(PacketHub& hub, const Peer& peer) {
  if (peer.is_local) return hub.segment.wake_progress_thread(peer.endpoint);
  const PacketHeader request{
      .kind = PacketKind::kProgressRequest, .source = hub.connection.get_rank(), .destination = peer.rank};
  hub.port.try_send(hub.segment.get_agent_endpoint(), request, 0, [](MutableByteView) {});
}

}  // namespace

Duration ProgressRequester::select_first_delay() const {
  const WaitPolicy policy = hub_.segment.get_host_policy().waiting;
  if (policy.is_heavily_oversubscribed) return kLongDelay;
  if (peer_.is_local) return kLocalDelay;
  return policy.has_slow_network ? kLongDelay : kRemoteDelay;
}

void ProgressRequester::request_if_due() {
  const TimePoint now = Clock::now();
  if (received_packet_count_ != peer_.received_packet_count) {
    received_packet_count_ = peer_.received_packet_count;
    start_time_ = now;
    delay_ = Duration::zero();
  }
  if (now - start_time_ < kLocalDelay) return;
  if (delay_ == Duration::zero()) delay_ = select_first_delay();
  if (now - start_time_ < delay_) return;
  delay_ = kDelayFactor * (now - start_time_);
  request_progress(hub_, peer_);
}

void SenderWaker::request_if_due(TimePoint now) {
  const Receiver& receiver = hub_.receiver;
  const std::int64_t arrival_count =
      receiver.get_delivered_fragment_count() + receiver.get_arrived_user_message_count();
  if (std::exchange(arrival_count_, arrival_count) != arrival_count) {
    start_time_ = now;
    delay_ = kLocalSenderDelay;
  }
  const Duration silence = now - start_time_;
  if (silence < delay_) return;
  delay_ = kDelayFactor * silence;
  const WaitPolicy policy = hub_.segment.get_host_policy().waiting;
  if (policy.is_heavily_oversubscribed) return;
  const Duration remote_delay = policy.has_slow_network ? 2 * kLongDelay : kRemoteSenderDelay;
  for (const Peer* peer : receiver.list_awaited_senders(kMaxWokenSenderCount)) {
    if (peer->is_local || silence >= remote_delay) request_progress(hub_, *peer);
  }
}

}  // namespace libra
