#pragma once

#include <functional>
#include <memory>

#include "transport/port.h"

namespace libra {

class AgentConnection;

// Carries one rank's packets to and from ranks of other nodes, reliably and, for each pair of ranks, in order. The only
// exception is kClearance, which must pass the agent of its destination: that agent answers for staged messages.
// A transport must live until the process exits.
class RemoteTransport {
 public:
  using PacketHandler = std::function<void(Packet& packet)>;
  using PayloadWriter = std::function<void(MutableByteView payload)>;

  virtual ~RemoteTransport() = default;

  // Like Port::try_send, to header.destination. It fails only if the agent's mailbox has no space.
  virtual bool try_send(const PacketHeader& header, std::size_t payload_size, const PayloadWriter& fill) = 0;

  // To save a copy, send_in_place refers to the payload where it lies. The caller leaves it unchanged until
  // `on_release`, which poll calls once the peer has all packets so far, or until it has called copy_payloads or stop.
  // The three methods after can_send_in_place require it.
  virtual bool can_send_in_place(int rank) const = 0;
  virtual void send_in_place(const PacketHeader& header, ByteView payload) = 0;
  virtual void request_release(int rank, std::function<void()> on_release) = 0;
  virtual void copy_payloads(int rank, ByteView source) = 0;

  // Handles kLinkControl from the mailbox.
  virtual void handle_control_packet(const PacketHeader& header) = 0;
  // Returns whether anything progressed.
  virtual bool poll() = 0;
  // Replaces Port::sleep. It may run without the engine's thread lock.
  virtual void sleep(Duration timeout) = 0;

  // Moves all traffic back to the agents, which deliver it after this process has exited. Poll and call it again until
  // it returns true. The peers must not exit before that.
  virtual bool try_close() = 0;
  // For a rank that will not communicate again.
  virtual void stop() = 0;
};

// Returns null if all packets for other nodes go through the agent's mailbox. `handler` gets the packets that do not
// arrive in the rank's mailbox, within poll and handle_control_packet.
std::unique_ptr<RemoteTransport> create_remote_transport(AgentConnection& connection, Port& port,
                                                         RemoteTransport::PacketHandler handler);

}  // namespace libra
