#include "transport/direct_router.h"

#include <cstring>

#include "fabric/provider_library.h"
#include "transport/rank_link_set.h"

namespace libra {
namespace {

// A peer is frequent after this many packets, of which a large one counts several times.
constexpr int kPacketCountBeforeLink = 12;
constexpr int kLargePacketWeight = 6;
// Further short messages to one peer without a poll in between share their writes.
constexpr int kMaxUnjoinedMessageCount = 3;
// The fragments of a large message leave in writes of about this size.
constexpr std::size_t kWriteSize = 256 * kKiB;
// The agent's one thread could not keep up with more.
constexpr int kMaxJoinedRankCount = 16;

// On a slow network the hop through the agents costs less than the packets that their shared writes save
// (journal/slow-networks.md).
bool should_join_short_packets(const NodeSegment& segment) {
  return segment.has_slow_network() && segment.get_local_rank_count() <= kMaxJoinedRankCount &&
         segment.get_configuration().network_mode == NetworkMode::kAuto && !segment.get_configuration().has_fabric;
}

// Returns the payload for the caller to fill.
MutableByteView append_packet(Link& link, const PacketHeader& header, std::size_t payload_size) {
  const MutableByteView message = link.append_message(sizeof header + payload_size);
  std::memcpy(message.data(), &header, sizeof header);
  return message.subspan(sizeof header);
}

}  // namespace

DirectRouter::DirectRouter(AgentConnection& connection, Port& port, PacketHandler handler)
    : connection_(connection),
      segment_(connection.get_segment()),
      port_(port),
      handler_(std::move(handler)),
      packet_counts_(segment_.get_configuration().placement.get_rank_count()) {
  if (!segment_.get_configuration().has_fabric) return;
  fabric::set_provider_variables();
  if (try_create_links()) get_links().wait_for_fabric();
}

bool DirectRouter::try_send(const PacketHeader& header, std::size_t payload_size, const PayloadWriter& fill) {
  std::uint8_t& packet_count = packet_counts_[header.destination];
  if (packet_count < kPacketCountBeforeLink) {
    if (payload_size > kMaxRingPayloadSize) {
      packet_count += kLargePacketWeight;
    } else if (!should_join_short_packets(segment_)) {
      ++packet_count;
    }
    if (packet_count >= kPacketCountBeforeLink) try_offer(header.destination);
  }
  if (RankLinkSet* links = links_.load(); links != nullptr && header.kind != PacketKind::kClearance) {
    const auto lock = links->acquire_lock();
    if (Route* route = select_route(header.destination)) {
      const MutableByteView payload = append_packet(*route->link, header, payload_size);
      if (!payload.empty()) fill(payload);
      flush_packet(*route, header, payload_size);
      return true;
    }
  }
  return port_.try_send(segment_.get_agent_endpoint(), header, payload_size, fill);
}

bool DirectRouter::has_link(int rank) const { return routes_.contains(rank) && routes_.at(rank).is_sending; }

void DirectRouter::send_in_place(const PacketHeader& header, ByteView payload) {
  const auto lock = get_links().acquire_lock();
  Link& link = *routes_.at(header.destination).link;
  const MutableByteView space = append_packet(link, header, payload.size());
  if (payload.size() % 8 == 0) {
    link.get_protocol().add_reference(payload);
  } else {
    std::copy(payload.begin(), payload.end(), space.begin());
  }
  if (!header.is_last_range && link.get_queued_byte_count() >= kWriteSize) get_links().flush(link);
}

void DirectRouter::request_release(int rank, std::function<void()> on_release) {
  const auto lock = get_links().acquire_lock();
  Route& route = routes_.at(rank);
  releases_.push_back({route.link, route.link->get_protocol().get_end_offset(), std::move(on_release)});
  send_probe(rank, route);
}

void DirectRouter::copy_payloads(int rank, ByteView source) {
  const auto lock = get_links().acquire_lock();
  routes_.at(rank).link->get_protocol().copy_references(source);
}

void DirectRouter::stop() {
  if (links_.load() == nullptr) return;
  const auto lock = get_links().acquire_lock();
  get_links().stop_thread();
}

void DirectRouter::handle_control_packet(const PacketHeader& header) {
  const auto step = static_cast<Step>(header.amount);
  if (step == Step::kOffer && !try_offer(header.source)) {
    // A peer without an answer would take a later offer for one, and connect to a link that this rank never adds.
    if (!try_send_step(header.source, Step::kRefusal)) packet_counts_[header.source] = kPacketCountBeforeLink;
    return;
  }
  const auto lock = get_links().acquire_lock();
  if (step == Step::kRefusal) {
    routes_.erase(header.source);
    return;
  }
  Route& route = routes_.at(header.source);
  if (step == Step::kOffer) {
    route.link = &get_links().add_link(header.source, std::move(route.reserved_descriptor));
    if (connection_.get_rank() < header.source) send_probe(header.source, route);
  } else {
    route.is_receiving = true;
    dispatch_stored_packets(route);
  }
}

bool DirectRouter::poll() {
  RankLinkSet* links = links_.load();
  if (links == nullptr) return false;
  const auto lock = links->acquire_lock();
  const bool had_stored_packets = std::exchange(has_stored_packets_, false);
  if (had_stored_packets) {
    for (auto& entry : routes_) dispatch_stored_packets(entry.second);
  }
  ++poll_count_;
  is_polling_ = true;
  const bool has_progress = links->poll();
  is_polling_ = false;
  return run_releases() || has_progress || had_stored_packets;
}

void DirectRouter::sleep(Duration timeout) {
  RankLinkSet* links = links_.load();
  links != nullptr ? links->sleep(timeout) : port_.sleep(timeout);
}

bool DirectRouter::try_close() {
  const bool is_first_call = std::exchange(may_switch_, false);
  if (links_.load() == nullptr) return true;
  const auto lock = get_links().acquire_lock();
  bool is_closed = true;
  for (auto& [rank, route] : routes_) {
    if (!route.is_sending) continue;
    if (is_first_call) send_probe(rank, route);
    route.is_sending = !route.link->is_acknowledged() || !try_send_step(rank, Step::kClose);
    is_closed &= !route.is_sending;
  }
  return is_closed;
}

// Without the resources for links, the rank stays with its agent.
bool DirectRouter::try_create_links() {
  try {
    if (links_.load() == nullptr) {
      links_ = new RankLinkSet(connection_, std::bind_front(&DirectRouter::handle_message, this),
                               std::bind_front(&DirectRouter::has_link, this),
                               std::bind_front(&DirectRouter::send_announcement, this));
    }
  } catch (const std::exception&) {
    may_switch_ = false;
  }
  return may_switch_;
}

// Returns whether the peer has been offered a link, now or earlier.
bool DirectRouter::try_offer(int rank) {
  if (routes_.contains(rank)) return true;
  if (!may_switch_ || routes_.size() == kMaxLinkCount || !try_create_links()) return false;
  const auto lock = get_links().acquire_lock();
  FileDescriptor descriptor = get_links().reserve_descriptor();
  if (!descriptor) return false;
  if (try_send_step(rank, Step::kOffer)) {
    routes_[rank].reserved_descriptor = std::move(descriptor);
    return true;
  }
  packet_counts_[rank] = 0;
  return false;
}

void DirectRouter::flush_packet(Route& route, const PacketHeader& header, std::size_t payload_size) {
  if (std::exchange(route.burst_poll_count, poll_count_) != poll_count_) route.burst_length = 0;
  const bool is_short_message = header.kind == PacketKind::kEager && payload_size <= kMaxRingPayloadSize;
  const bool is_in_burst = is_short_message && ++route.burst_length > kMaxUnjoinedMessageCount;
  const std::size_t queued_byte_count = route.link->get_queued_byte_count();
  if (is_in_burst && queued_byte_count < kMaxPayloadSize) return get_links().flush_later(*route.link);
  const bool has_next_fragment = payload_size == kMaxPayloadSize && !header.is_last_range;
  if (!has_next_fragment || queued_byte_count >= kWriteSize) get_links().flush(*route.link);
}

DirectRouter::Route* DirectRouter::select_route(int rank) {
  const auto entry = routes_.find(rank);
  if (entry == routes_.end()) return nullptr;
  Route& route = entry->second;
  if (!route.is_sending && route.has_received_probe && may_switch_) {
    route.is_sending = try_send_step(rank, Step::kSwitch);
  }
  return route.is_sending ? &route : nullptr;
}

PacketHeader DirectRouter::create_step_header(int rank, Step step) const {
  return {.kind = PacketKind::kLinkControl,
          .source = connection_.get_rank(),
          .destination = rank,
          .amount = static_cast<std::uint32_t>(step)};
}

bool DirectRouter::try_send_step(int rank, Step step) {
  return port_.try_send(segment_.get_agent_endpoint(), create_step_header(rank, step), 0, [](MutableByteView) {});
}

void DirectRouter::send_probe(int rank, Route& route) {
  route.has_sent_probe = true;
  append_packet(*route.link, create_step_header(rank, Step::kProbe), 0);
  get_links().flush(*route.link);
}

void DirectRouter::send_announcement(int rank, ByteView announcement) {
  Link& link = *routes_.at(rank).link;
  std::ranges::copy(announcement,
                    append_packet(link, create_step_header(rank, Step::kAddress), announcement.size()).begin());
  get_links().flush(link);
}

// Runs on the links' thread unless is_polling_.
void DirectRouter::handle_message(int rank, ByteView message) {
  Route& route = routes_.at(rank);
  if (const PacketHeader header = read_packet_header(message); header.kind == PacketKind::kLinkControl) {
    if (static_cast<Step>(header.amount) == Step::kAddress)
      get_links().handle_announcement(rank, message.subspan(sizeof header));
    route.has_received_probe = true;
    route.link->get_protocol().expedite_acknowledgement();
    if (!route.has_sent_probe) send_probe(rank, route);
  } else if (is_polling_ && route.is_receiving) {
    dispatch_packet(message);
  } else {
    route.stored_packets.emplace_back(message);
    has_stored_packets_ = true;
    segment_.wake_endpoint(connection_.get_local_index());
  }
}

void DirectRouter::dispatch_stored_packets(Route& route) {
  for (auto& packets = route.stored_packets; route.is_receiving && !packets.empty(); packets.pop_front()) {
    dispatch_packet(packets.front().get_bytes());
  }
}

void DirectRouter::dispatch_packet(ByteView message) {
  const PacketHeader header = read_packet_header(message);
  Packet packet{header, message.subspan(sizeof header), kNoBlock};
  handler_(packet);
}

bool DirectRouter::run_releases() {
  const auto try_release = [](const Release& release) {
    if (release.link->get_protocol().get_acknowledged_offset() < release.end_offset) return false;
    release.handler();
    return true;
  };
  return std::erase_if(releases_, try_release) > 0;
}

}  // namespace libra
