// Wakes the thread of BackgroundProgress in a rank that does not answer, since its program may be computing. The
// request to another node goes through the agents, because nothing reads the links of such a rank. It may be lost.
#pragma once

#include "p2p/packet_hub.h"

namespace libra {

// Paces the requests of one wait for `peer`. A rank that is in the library answers before the first one.
class ProgressRequester {
 public:
  ProgressRequester(PacketHub& hub, const Peer& peer) : hub_(hub), peer_(peer) {}

  // Call it in each poll of the wait. Any packet from the peer restarts the delay.
  void request_if_due();

 private:
  Duration select_first_delay() const;

  PacketHub& hub_;
  const Peer& peer_;
  std::optional<std::uint64_t> received_packet_count_;
  TimePoint start_time_;
  Duration delay_{};
};

// Does the same for the senders that owe this rank data, once no data at all has arrived for a while.
class SenderWaker {
 public:
  explicit SenderWaker(PacketHub& hub) : hub_(hub) {}

  // For a stalled wait or test, while Receiver::awaits_senders.
  void request_if_due(TimePoint now);

 private:
  PacketHub& hub_;
  std::int64_t arrival_count_ = -1;
  TimePoint start_time_;
  Duration delay_{};
};

}  // namespace libra
