#pragma once

#include <cstdint>

#include "p2p/peer_table.h"
#include "transport/port.h"

namespace libra {

// A protocol beside the messages that has packet kinds of its own; see PacketHub::add_service. It sends through the
// hub's Outbox, so its packets are ordered with all others and deadlock detection counts them. The waits of a service
// are those of its requests; see Request::collect_pending_operations.
class PacketService {
 public:
  virtual ~PacketService() = default;

  // It may send, but must not poll or wait. It may run on the thread of BackgroundProgress.
  virtual void handle_packet(Peer& source, Packet& packet) = 0;
  // Whether other ranks depend on further polls of this one, even if the program makes no call.
  virtual bool has_pending_output() const { return false; }
  // The program's operations that this rank has started, minus those of any rank that have ended here. No operation
  // crosses a save if the sum over all ranks is zero.
  virtual std::int64_t get_operation_balance() const { return 0; }
};

}  // namespace libra
