#pragma once

#include <deque>
#include <functional>
#include <map>

#include "p2p/peer_table.h"
#include "transport/port.h"
#include "transport/remote_transport.h"

namespace libra {

// Writes this rank's packets in order. Work for an endpoint without space waits in that endpoint's backlog, whose
// length is bounded by the program's open requests and the messages that credit allows.
class Outbox {
 public:
  // `transport` may be null.
  Outbox(Port& port, RemoteTransport* transport, int rank) : port_(port), transport_(transport), rank_(rank) {}

  bool has_transport() const { return transport_ != nullptr; }
  bool has_backlog() const { return !backlogs_.empty(); }
  bool has_backlog(const Peer& peer) const { return has_backlog() && backlogs_.contains(peer.endpoint); }
  bool has_unread_packets(const Peer& peer) const { return port_.has_unread_packets(peer.endpoint); }

  // Writes one packet now or returns false. It addresses the packet and adds the credit that is owed to the peer.
  // Only a job, or a caller that has checked has_backlog, may call it.
  template <typename Fill>
  bool try_write(Peer& peer, PacketHeader header, std::size_t payload_size, const Fill& fill) {
    address_packet(peer, header);
    if (peer.is_local || transport_ == nullptr) {
      if (!port_.try_send(peer.endpoint, header, payload_size, fill)) return false;
    } else if (!try_write_remote(peer, header, payload_size, fill)) {
      return false;
    }
    record_packet(peer, header);
    return true;
  }
  bool try_write(Peer& peer, const PacketHeader& header) {
    return try_write(peer, header, 0, [](MutableByteView) {});
  }

  // Returns null unless write_in_place applies to the peer.
  RemoteTransport* find_in_place_transport(const Peer& peer) const {
    return transport_ != nullptr && transport_->can_send_in_place(peer.rank) ? transport_ : nullptr;
  }
  // Like try_write; see RemoteTransport::send_in_place.
  void write_in_place(Peer& peer, PacketHeader header, ByteView payload) {
    address_packet(peer, header);
    transport_->send_in_place(header, payload);
    record_packet(peer, header);
  }

  // try_write for a kEager packet to a rank of this node, whose header `write_header(PacketHeader&)` builds in place.
  template <typename WriteHeader, typename Fill>
  bool try_emplace_local(Peer& peer, const WriteHeader& write_header, std::size_t payload_size, const Fill& fill) {
    const auto write_addressed_header = [&](PacketHeader& header) {
      write_header(header);
      address_packet(peer, header);
      record_packet(peer, header);
    };
    return port_.try_emplace(peer.endpoint, PacketKind::kEager, write_addressed_header, payload_size, fill);
  }

  // Runs `job()` after the earlier jobs for the peer's endpoint, again and again until it returns true.
  // A job must not submit jobs.
  template <typename Job>
  void submit(const Peer& peer, Job job) {
    if (has_backlog(peer) || !job()) backlogs_[peer.endpoint].emplace_back(std::move(job));
  }

  void send_control(Peer& peer, const PacketHeader& header) {
    submit(peer, [this, &peer, header] { return try_write(peer, header); });
  }

  // Runs waiting jobs. Returns whether any packet was written or any job ended.
  bool run_backlog();
  void request_space_notifications();

 private:
  void address_packet(const Peer& peer, PacketHeader& header) const {
    header.source = rank_;
    header.destination = peer.rank;
    header.returned_credit = peer.unreturned_credit;
  }
  static void record_packet(Peer& peer, const PacketHeader& header) {
    peer.unreturned_credit = 0;
    peer.sent_packet_count += is_counted_packet(header.kind) ? 1 : 0;
  }

  // The copies keep the caller's header and closure in registers.
  template <typename Fill>
  bool try_write_remote(Peer& peer, PacketHeader header, std::size_t payload_size, Fill fill) {
    peer.fragment_writer.mark_destination_private();
    return transport_->try_send(header, payload_size, std::cref(fill));
  }

  Port& port_;
  RemoteTransport* const transport_;
  const int rank_;
  std::map<int, std::deque<std::function<bool()>>> backlogs_;
};

}  // namespace libra
