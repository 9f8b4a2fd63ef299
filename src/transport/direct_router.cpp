#include "transport/direct_router.h"

#include <cstring>

#include "transport/rank_link_set.h"

namespace libra {
namespace {

enum class LinkStep : std::uint32_t { kOffer, kRefusal, kProbe, kSwitch, kClose };

// A peer is frequent after this many packets, of which a large one counts several times.
constexpr int kPacketCountBeforeLink = 12;
constexpr int kLargePacketWeight = 6;
// The fragments of a large message leave in writes of about this size.
constexpr std::size_t kWriteSize = 256 * kKiB;

// What a rank keeps about a peer for which it has reserved a link.
struct Route {
  Link* link = nullptr;  // null until the peer has offered
  bool has_sent_probe = false;
  bool has_received_probe = false;
  bool is_sending = false;    // between this rank's kSwitch and kClose
  bool is_receiving = false;  // after the peer's kSwitch
  std::deque<Bytes> stored_packets;
};

bool should_use_links(const NodeSegment& segment) {
  const NodeConfiguration& node = segment.get_configuration();
  return node.placement.get_node_count() > 1 && node.network_mode == NetworkMode::kDirect;
}

PacketHeader read_packet_header(ByteView message) {
  PacketHeader header;
  LIBRA_ASSERT(message.size() >= sizeof header);
  std::memcpy(&header, message.data(), sizeof header);
  return header;
}

}  // namespace

class DirectRouter::Implementation {
 public:
  Implementation(AgentConnection& connection, Port& port, PacketHandler handler)
      : connection_(connection),
        segment_(connection.get_segment()),
        port_(port),
        handler_(std::move(handler)),
        packet_counts_(segment_.get_configuration().placement.get_rank_count()) {}

  bool try_send(const PacketHeader& header, std::size_t payload_size,
                const std::function<void(MutableByteView)>& fill) {
    std::uint8_t& packet_count = packet_counts_[header.destination];
    if (packet_count < kPacketCountBeforeLink) {
      packet_count += payload_size > kMaxRingPayloadSize ? kLargePacketWeight : 1;
      if (packet_count >= kPacketCountBeforeLink) try_offer(header.destination);
    }
    if (RankLinkSet* links = links_.load(); links != nullptr && header.kind != PacketKind::kClearance) {
      const auto lock = links->acquire_lock();
      if (Link* link = select_link(header.destination)) {
        const MutableByteView payload = append_packet(*link, header, payload_size);
        if (!payload.empty()) fill(payload);
        const bool has_next_fragment = payload_size == kMaxPayloadSize && !header.is_last_range;
        if (!has_next_fragment || link->get_queued_byte_count() >= kWriteSize) links->flush(*link);
        return true;
      }
    }
    return port_.try_send(segment_.get_agent_endpoint(), header, payload_size, fill);
  }

  void handle_packet(const PacketHeader& header) {
    const auto step = static_cast<LinkStep>(header.amount);
    if (step == LinkStep::kOffer && !try_offer(header.source)) {
      try_send_step(header.source, LinkStep::kRefusal);
      return;
    }
    const auto lock = links_.load()->acquire_lock();
    if (step == LinkStep::kRefusal) {
      routes_.erase(header.source);
      return;
    }
    Route& route = routes_.at(header.source);
    if (step == LinkStep::kOffer) {
      route.link = &links_.load()->add_link(header.source);
      if (connection_.get_rank() < header.source) send_probe(header.source, route);
    } else {
      route.is_receiving = true;
      dispatch_stored_packets(route);
    }
  }

  bool poll() {
    RankLinkSet* links = links_.load();
    if (links == nullptr) return false;
    const auto lock = links->acquire_lock();
    const bool had_stored_packets = std::exchange(has_stored_packets_, false);
    if (had_stored_packets) {
      for (auto& entry : routes_) dispatch_stored_packets(entry.second);
    }
    is_polling_ = true;
    const bool has_progress = links->poll();
    is_polling_ = false;
    return has_progress || had_stored_packets;
  }

  void sleep(Duration timeout) {
    RankLinkSet* links = links_.load();
    links != nullptr ? links->sleep(timeout) : port_.sleep(timeout);
  }

  bool try_close_links() {
    const bool is_first_call = std::exchange(may_switch_, false);
    if (links_.load() == nullptr) return true;
    const auto lock = links_.load()->acquire_lock();
    bool is_closed = true;
    for (auto& [rank, route] : routes_) {
      if (!route.is_sending) continue;
      if (is_first_call) send_probe(rank, route);
      route.is_sending = !route.link->is_acknowledged() || !try_send_step(rank, LinkStep::kClose);
      is_closed &= !route.is_sending;
    }
    return is_closed;
  }

 private:
  // Without the resources for links, the rank stays with its agent.
  bool try_create_links() {
    try {
      if (links_.load() == nullptr) {
        links_ = new RankLinkSet(connection_, std::bind_front(&Implementation::handle_message, this));
      }
    } catch (const std::exception&) {
      may_switch_ = false;
    }
    return may_switch_;
  }

  // Returns whether the peer has been offered a link, now or earlier.
  bool try_offer(int rank) {
    if (routes_.contains(rank)) return true;
    if (!may_switch_ || routes_.size() == kMaxLinkCount || !try_create_links()) return false;
    const auto lock = links_.load()->acquire_lock();
    if (try_send_step(rank, LinkStep::kOffer)) return routes_.try_emplace(rank).second;
    packet_counts_[rank] = 0;
    return false;
  }

  Link* select_link(int rank) {
    const auto entry = routes_.find(rank);
    if (entry == routes_.end()) return nullptr;
    Route& route = entry->second;
    if (!route.is_sending && route.has_received_probe && may_switch_) {
      route.is_sending = try_send_step(rank, LinkStep::kSwitch);
    }
    return route.is_sending ? route.link : nullptr;
  }

  PacketHeader create_step_header(int rank, LinkStep step) const {
    return {.kind = PacketKind::kLinkControl,
            .source = connection_.get_rank(),
            .destination = rank,
            .amount = static_cast<std::uint32_t>(step)};
  }

  bool try_send_step(int rank, LinkStep step) {
    return port_.try_send(segment_.get_agent_endpoint(), create_step_header(rank, step), 0, [](MutableByteView) {});
  }

  void send_probe(int rank, Route& route) {
    route.has_sent_probe = true;
    append_packet(*route.link, create_step_header(rank, LinkStep::kProbe), 0);
    links_.load()->flush(*route.link);
  }

  // Returns the payload for the caller to fill.
  static MutableByteView append_packet(Link& link, const PacketHeader& header, std::size_t payload_size) {
    const MutableByteView message = link.append_message(sizeof header + payload_size);
    std::memcpy(message.data(), &header, sizeof header);
    return message.subspan(sizeof header);
  }

  // Runs on the links' thread unless is_polling_.
  void handle_message(int rank, ByteView message) {
    Route& route = routes_.at(rank);
    if (read_packet_header(message).kind == PacketKind::kLinkControl) {
      route.has_received_probe = true;
      route.link->expedite_acknowledgement();
      if (!route.has_sent_probe) send_probe(rank, route);
    } else if (is_polling_ && route.is_receiving) {
      dispatch_packet(message);
    } else {
      route.stored_packets.emplace_back(message.begin(), message.end());
      has_stored_packets_ = true;
      segment_.wake_endpoint(connection_.get_rank() - segment_.get_first_rank());
    }
  }

  void dispatch_stored_packets(Route& route) {
    for (auto& packets = route.stored_packets; route.is_receiving && !packets.empty(); packets.pop_front()) {
      dispatch_packet(packets.front());
    }
  }

  void dispatch_packet(ByteView message) {
    const PacketHeader header = read_packet_header(message);
    Packet packet{header, message.subspan(sizeof header), kNoBlock};
    handler_(packet);
  }

  AgentConnection& connection_;
  const NodeSegment& segment_;
  Port& port_;
  PacketHandler handler_;
  std::vector<std::uint8_t> packet_counts_;  // by destination, up to kPacketCountBeforeLink
  bool may_switch_ = true;
  // Created with the first offer and never destroyed. Atomic because sleep runs without the engine's thread lock.
  std::atomic<RankLinkSet*> links_ = nullptr;

  // The lock of links_ guards these. The links' thread neither adds nor removes a route.
  std::map<int, Route> routes_;  // by peer rank
  bool has_stored_packets_ = false;
  bool is_polling_ = false;
};

std::unique_ptr<DirectRouter> DirectRouter::create(AgentConnection& connection, Port& port, PacketHandler handler) {
  if (!connection.has_agent() || !should_use_links(connection.get_segment())) return nullptr;
  return std::make_unique<DirectRouter>(connection, port, std::move(handler));
}

DirectRouter::DirectRouter(AgentConnection& connection, Port& port, PacketHandler handler)
    : implementation_(std::make_unique<Implementation>(connection, port, std::move(handler))) {}

DirectRouter::~DirectRouter() = default;

bool DirectRouter::try_send(const PacketHeader& header, std::size_t payload_size,
                            const std::function<void(MutableByteView)>& fill) {
  return implementation_->try_send(header, payload_size, fill);
}

void DirectRouter::handle_packet(const PacketHeader& header) { implementation_->handle_packet(header); }

bool DirectRouter::poll() { return implementation_->poll(); }

void DirectRouter::sleep(Duration timeout) { implementation_->sleep(timeout); }

bool DirectRouter::try_close_links() { return implementation_->try_close_links(); }

}  // namespace libra
