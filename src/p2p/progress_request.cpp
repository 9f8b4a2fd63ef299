#include "p2p/progress_request.h"

namespace libra {
namespace {

constexpr Duration kLocalDelay = std::chrono::microseconds(20);
constexpr Duration kRemoteDelay = std::chrono::microseconds(200);
// On a slow network, or if the peer may be waiting for a core.
constexpr Duration kLongDelay = std::chrono::milliseconds(3);
constexpr int kDelayFactor = 4;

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
  if (peer_.is_local) return hub_.segment.wake_progress_thread(peer_.endpoint);
  const PacketHeader request{
      .kind = PacketKind::kProgressRequest, .source = hub_.connection.get_rank(), .destination = peer_.rank};
  hub_.port.try_send(hub_.segment.get_agent_endpoint(), request, 0, [](MutableByteView) {});
}

}  // namespace libra
