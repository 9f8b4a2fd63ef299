// Sends a rank's packets for other nodes: through the agents at first, and over a direct link to a frequent peer.
//
// Invariant: packets between two ranks stay in order, except that clearances always pass the sender's agent, which
// answers them for staged messages. The steps of a link are kLinkControl packets:
//
//   kOffer    through the agents: the source has reserved one of its links. The answer is kOffer or kRefusal.
//   kProbe    on the link: shows that it works, and is acknowledged at once.
//   kAddress  on the link: a probe whose payload is an announcement of fabric/stream_set.h.
//   kSwitch   through the agents: later packets are on the link. The receiver stores those that arrive before this.
//   kClose    through the agents: the receiver has acknowledged all packets on the link, and later ones follow this.
//
// A rank has at most kMaxLinkCount links, whatever the number of its peers. Credits and clearance windows bound what a
// link queues and stores.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>

#include "base/file_descriptor.h"
#include "base/zeroed_array.h"
#include "transport/packet_memory.h"
#include "transport/remote_transport.h"

namespace libra {

class Link;
class RankLinkSet;

class DirectRouter final : public RemoteTransport {
 public:
  static constexpr std::size_t kMaxLinkCount = 32;

  DirectRouter(AgentConnection& connection, Port& port, PacketHandler handler);

  // A link always has space.
  bool try_send(const PacketHeader& header, std::size_t payload_size, const PayloadWriter& fill) override;
  // A link must keep its bytes until they are acknowledged, which costs the copy that these methods save.
  bool can_send_in_place(int rank) const override { return has_link(rank); }
  void send_in_place(const PacketHeader& header, ByteView payload) override;
  void request_release(int rank, std::function<void()> on_release) override;
  void copy_payloads(int rank, ByteView source) override;

  void handle_control_packet(const PacketHeader& header) override;
  bool poll() override;
  void sleep(Duration timeout) override;
  bool try_close() override;
  void stop() override;

 private:
  enum class Step : std::uint32_t { kOffer, kRefusal, kProbe, kSwitch, kClose, kAddress };

  // What a rank keeps about a peer for which it has reserved a link.
  struct Route {
    Link* link = nullptr;                // null until the peer has offered
    FileDescriptor reserved_descriptor;  // passes to the link
    bool has_sent_probe = false;
    bool has_received_probe = false;
    bool is_sending = false;             // between this rank's kSwitch and kClose
    bool is_receiving = false;           // after the peer's kSwitch
    std::uint64_t burst_poll_count = 0;  // poll_count_ at the last message
    std::uint64_t burst_length = 0;
    std::deque<StoredBytes> stored_packets;
  };

  struct Release {
    Link* link;
    std::uint64_t end_offset;
    std::function<void()> handler;
  };

  RankLinkSet& get_links() const { return *links_.load(); }
  bool has_link(int rank) const;
  bool try_create_links();
  bool try_offer(int rank);
  Route* select_route(int rank);
  void flush_packet(Route& route, const PacketHeader& header, std::size_t payload_size);
  PacketHeader create_step_header(int rank, Step step) const;
  bool try_send_step(int rank, Step step);
  void send_probe(int rank, Route& route);
  void send_announcement(int rank, ByteView announcement);
  void handle_message(int rank, ByteView message);
  void dispatch_stored_packets(Route& route);
  void dispatch_packet(ByteView message);
  bool run_releases();

  AgentConnection& connection_;
  const NodeSegment& segment_;
  Port& port_;
  PacketHandler handler_;
  ZeroedArray<std::uint8_t> packet_counts_;  // by destination, until it counts as frequent
  bool may_switch_ = true;
  std::uint64_t poll_count_ = 0;
  std::vector<Release> releases_;
  // Created with the first offer, or at once for a fabric, and never destroyed. Atomic because sleep runs without the
  // engine's thread lock.
  std::atomic<RankLinkSet*> links_ = nullptr;

  // The lock of links_ guards these. The links' thread neither adds nor removes a route, nor changes is_sending.
  std::map<int, Route> routes_;  // by peer rank
  bool has_stored_packets_ = false;
  bool is_polling_ = false;
};

}  // namespace libra
