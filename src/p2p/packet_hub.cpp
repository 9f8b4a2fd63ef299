#include "p2p/packet_hub.h"

#include <algorithm>

namespace libra {

PacketHub::PacketHub(AgentConnection& connection)
    : connection(connection),
      segment(connection.get_segment()),
      status(connection.get_status()),
      port(segment, connection.get_local_index()),
      peers(segment, compute_initial_allowances(segment)),
      transport(
          create_remote_transport(connection, port, [this](Packet& packet) { dispatch_transport_packet(packet); })),
      outbox(port, transport.get(), connection.get_rank()),
      cache_pressure(segment.get_host_policy().waiting),
      credits(peers, outbox),
      sender(segment, connection.get_rank(), outbox, cache_pressure),
      receiver(segment, port, peers, outbox, credits, sender, cache_pressure, status.meter),
      lost_state_error_(
          ErrorClass::kNoMemory,
          format_text("rank {} ran out of memory while it processed a message, and cannot communicate any more",
                      connection.get_rank())) {
  using enum PacketKind;
  add_service(credits, {kCredit, kCreditGrant, kCreditRecall, kCreditYield});
  add_service(sender.get_deferred_sends(), {kPull});
  add_service(receiver.get_pull_scheduler(), {kDeferral, kPullAnswer});
  ++status.activity_count;
}

void PacketHub::add_service(PacketService& service, std::initializer_list<PacketKind> kinds) {
  services_.push_back(&service);
  for (const PacketKind kind : kinds) services_by_kind_.at(static_cast<std::size_t>(kind)) = &service;
}

[[gnu::flatten, gnu::noinline]] bool PacketHub::poll() {
  has_polled_ = true;
  return run_or_fail([this] {
    bool has_arrival = port.poll([this](Packet& packet) { dispatch_packet(packet); });
    if (transport) {
      has_arrival |= transport->poll();
      if (has_lost_state_) raise_failure();
    }
    if (PullScheduler& pulls = receiver.get_pull_scheduler(); pulls.has_sources()) [[unlikely]] {
      has_arrival |= pulls.poll(/*is_forced=*/false);
    }
    return (outbox.has_backlog() && outbox.run_backlog()) || has_arrival;
  });
}

bool PacketHub::has_pending_output() const {
  return sender.has_pending_sends() || outbox.has_backlog() || receiver.has_uncleared_receives() ||
         std::ranges::any_of(services_, &PacketService::has_pending_output);
}

std::int64_t PacketHub::get_service_balance() const {
  std::int64_t balance = 0;
  for (const PacketService* service : services_) balance += service->get_operation_balance();
  return balance;
}

void PacketHub::record_lost_state() {
  has_lost_state_ = true;
  status.has_error.store(true);
}

[[gnu::noinline]] void PacketHub::raise_failure() {
  has_raised_failure_ = true;
  if (transport) transport->stop();
  throw has_lost_state_ ? lost_state_error_ : segment.get_rank_error(connection.get_local_index());
}

// An exception must not unwind through the transport, whose own thread continues.
void PacketHub::dispatch_transport_packet(Packet& packet) {
  try {
    if (!has_lost_state_) dispatch_packet(packet);
  } catch (const std::bad_alloc&) {
    record_lost_state();
  }
}

void PacketHub::dispatch_packet(Packet& packet) {
  const PacketHeader& header = packet.header;
  if (header.kind == PacketKind::kLinkControl) [[unlikely]] {
    return transport ? transport->handle_control_packet(header) : void();
  }
  Peer& peer = peers.get_peer(header.source);
  peer.send_credit += static_cast<std::int32_t>(header.returned_credit);
  peer.received_packet_count += is_counted_packet(header.kind) ? 1 : 0;
  handle_peer_packet(peer, packet);
  if (peer.deferred_count > 0) [[unlikely]] {
    sender.get_deferred_sends().release(peer);
  }
}

// The packets of messages take no indirect call.
void PacketHub::handle_peer_packet(Peer& peer, Packet& packet) {
  const PacketHeader& header = packet.header;
  switch (header.kind) {
    case PacketKind::kEager:
    case PacketKind::kEagerData:
    case PacketKind::kRendezvous:
    case PacketKind::kData:
    case PacketKind::kCancel:
    case PacketKind::kOvertaking:
    case PacketKind::kPromotion:
      return receiver.handle_packet(peer, packet);
    case PacketKind::kClearance:
    case PacketKind::kDirectClearance:
    case PacketKind::kServed:
    case PacketKind::kCancelled:
      return sender.handle_packet(peer, header);
    default:
      return services_by_kind_[static_cast<std::size_t>(header.kind)]->handle_packet(peer, packet);
  }
}

}  // namespace libra
