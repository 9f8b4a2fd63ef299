#pragma once

#include <cstdint>

#include "base/index_pool.h"
#include "base/zeroed_array.h"
#include "p2p/fragment_writer.h"
#include "p2p/queue_index.h"
#include "transport/node_segment.h"

namespace libra {

// What a rank keeps about one rank that it has exchanged packets with. Credit is in bytes; see credits.h.
struct Peer {
  int rank;
  int endpoint;  // the peer's own if it is on this node, otherwise the agent's
  bool is_local;

  // Messages to the peer.
  bool has_reported_deferral;  // since the latest pull or its answer
  std::int32_t send_allowance;
  std::int32_t send_credit;
  std::uint32_t deferred_count;  // nonzero while a further message of the program has to be deferred
  std::uint32_t staged_message_count;
  std::int32_t awaited_byte_count;  // of those in SendAccount::kAwaited
  FragmentWriter fragment_writer;
  std::uint16_t pacing_delay;  // the number of large messages to send before the next paced one

  // Messages from the peer.
  std::int32_t receive_allowance;
  std::int32_t unconsumed_cost;
  std::int32_t unreturned_credit;
  std::int64_t lent_cost;  // see PullScheduler
  bool has_recent_arrival;
  bool is_recalled;  // since its latest message

  // The eager message whose fragments are arriving: an index of an active receive or of an unexpected message.
  bool is_incoming_matched;
  bool is_next_overtaking;  // after kOvertaking
  std::uint32_t incoming_index;

  // Counted packets, modulo 2^32. Equal counts at both ends mean that none is in flight.
  std::uint32_t sent_packet_count;
  std::uint32_t received_packet_count;
};

// For a peer on this node, and for one on another node.
struct InitialAllowances {
  std::int32_t local;
  std::int32_t remote;
};

// Creates peers on first use. Ranks that are never contacted cost only address space.
class PeerTable {
 public:
  PeerTable(const NodeSegment& segment, InitialAllowances initial_allowances)
      : segment_(segment),
        initial_allowances_(initial_allowances),
        peers_by_rank_(segment.get_configuration().placement.get_rank_count()) {}

  Peer& get_peer(int rank) { return peers_by_rank_[rank] != nullptr ? *peers_by_rank_[rank] : create_peer(rank); }
  std::int32_t get_initial_allowance(bool is_local) const {
    return is_local ? initial_allowances_.local : initial_allowances_.remote;
  }

  template <typename Visitor>
  void visit_peers(const Visitor& visitor) const {
    for (std::uint32_t index = 0; index < peers_.get_end_index(); ++index) visitor(peers_[index]);
  }

 private:
  [[gnu::noinline]] Peer& create_peer(int rank) {
    const int local_index = segment_.get_local_index(rank);
    const bool is_local = local_index >= 0 && local_index < segment_.get_local_rank_count();
    const std::int32_t allowance = get_initial_allowance(is_local);
    peers_by_rank_[rank] = &peers_[peers_.allocate()];
    return *peers_by_rank_[rank] = {.rank = rank,
                                    .endpoint = is_local ? local_index : segment_.get_agent_endpoint(),
                                    .is_local = is_local,
                                    .send_allowance = allowance,
                                    .send_credit = allowance,
                                    .receive_allowance = allowance};
  }

  const NodeSegment& segment_;
  InitialAllowances initial_allowances_;
  ZeroedArray<Peer*> peers_by_rank_;
  IndexPool<Peer> peers_;
};

}  // namespace libra
