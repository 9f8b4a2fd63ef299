// Sends a rank's packets for other nodes: through the agents at first, and over a direct link to a frequent peer.
//
// Invariant: packets between two ranks stay in order, except that clearances always pass the sender's agent, which
// answers them for staged messages. The steps of a link are kLinkControl packets:
//
//   kOffer    through the agents: the source has reserved one of its links. The answer is kOffer or kRefusal.
//   kProbe    on the link: shows that it works, and is acknowledged at once.
//   kSwitch   through the agents: later packets are on the link. The receiver stores those that arrive before this.
//   kClose    through the agents: the receiver has acknowledged all packets on the link, and later ones follow this.
//
// A rank has at most kMaxLinkCount links, whatever the number of its peers. Credits and clearance windows bound what a
// link queues and stores.
#pragma once

#include <functional>
#include <memory>

#include "transport/port.h"

namespace libra {

class AgentConnection;

class DirectRouter {
 public:
  using PacketHandler = std::function<void(Packet& packet)>;

  static constexpr std::size_t kMaxLinkCount = 32;

  // Returns null if the rank is to use its agent only. `handler` gets the packets from links, within poll and
  // handle_packet. The router must live until the process exits.
  static std::unique_ptr<DirectRouter> create(AgentConnection& connection, Port& port, PacketHandler handler);
  DirectRouter(AgentConnection& connection, Port& port, PacketHandler handler);
  ~DirectRouter();

  // Like Port::try_send. A link always has space.
  bool try_send(const PacketHeader& header, std::size_t payload_size, const std::function<void(MutableByteView)>& fill);
  // Handles kLinkControl from the mailbox.
  void handle_packet(const PacketHeader& header);
  // Returns whether anything progressed.
  bool poll();
  // Replaces Port::sleep.
  void sleep(Duration timeout);

  // Moves all traffic back to the agents, which deliver it after this process has exited. Poll and call it again until
  // it returns true. The peers must not exit before that.
  bool try_close_links();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
