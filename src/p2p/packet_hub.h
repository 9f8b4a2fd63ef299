#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <vector>

#include "p2p/packet_service.h"
#include "p2p/receiver.h"
#include "p2p/sender.h"
#include "transport/agent_connection.h"

namespace libra {

// Owns one rank's transports and protocols, passes each arriving packet to its protocol, and raises failures.
// Nothing here waits or runs tasks.
class PacketHub {
 public:
  explicit PacketHub(AgentConnection& connection);

  // `service` handles the packets of `kinds` for as long as this object polls.
  void add_service(PacketService& service, std::initializer_list<PacketKind> kinds);

  void throw_if_failed() {
    if (status.has_error.load(std::memory_order_acquire)) [[unlikely]] {
      raise_failure();
    }
  }

  void begin_operation() {
    throw_if_failed();
    status.activity_count.store(status.activity_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  // A failed allocation in `function` may have dropped a packet or left half a request, so no later call may succeed.
  template <typename Function>
  [[gnu::always_inline]] auto run_or_fail(const Function& function) {
    try {
      return function();
    } catch (const std::bad_alloc&) {
      record_lost_state();
      raise_failure();
    }
  }

  // Handles the packets that have arrived, and writes those that wait. Returns whether anything progressed.
  bool poll();
  // Returns whether poll has run since the previous call.
  bool take_poll_notice() { return std::exchange(has_polled_, false); }
  // Sleeps until a packet arrives, within the sequence that Port describes.
  void sleep(Duration timeout) { transport ? transport->sleep(timeout) : port.sleep(timeout); }

  bool has_pending_output() const;
  std::int64_t get_service_balance() const;
  bool has_raised_failure() const { return has_raised_failure_; }
  bool has_lost_state() const { return has_lost_state_; }

  AgentConnection& connection;
  const NodeSegment& segment;
  RankStatus& status;
  Port port;
  PeerTable peers;
  const std::unique_ptr<RemoteTransport> transport;  // may be null
  Outbox outbox;
  CachePressure cache_pressure;
  Credits credits;
  Sender sender;
  Receiver receiver;

 private:
  void record_lost_state();
  [[noreturn]] void raise_failure();
  void dispatch_packet(Packet& packet);
  void dispatch_transport_packet(Packet& packet);
  void handle_peer_packet(Peer& peer, Packet& packet);

  std::vector<const PacketService*> services_;
  std::array<PacketService*, kPacketKindCount> services_by_kind_{};
  bool has_polled_ = false;
  bool has_raised_failure_ = false;
  bool has_lost_state_ = false;
  const Error lost_state_error_;  // built in advance, since it is thrown without free memory
};

}  // namespace libra
