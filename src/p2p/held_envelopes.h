// The envelopes that wait at their sender, because the receiver's memory for unexpected messages is used up.
//
// Only a sender that has overdrawn its credit holds envelopes; see OverdraftPolicy. Each message of the
// program then joins its destination's queue, which drains in order while the credit is not negative. Library messages
// never wait here: they match in other contexts.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "p2p/outbox.h"

namespace libra {

class HeldEnvelopes {
 public:
  // Writes a rendezvous envelope now or returns false. It runs as a job of the outbox.
  using Writer = std::function<bool(Peer& peer, const PacketHeader& header, std::uint32_t slot_index)>;

  HeldEnvelopes(Outbox& outbox, Writer try_write) : outbox_(outbox), try_write_(std::move(try_write)) {}

  void hold(Peer& peer, const PacketHeader& header, std::uint32_t slot_index);
  void withdraw(const Peer& peer, std::uint32_t slot_index);
  // Writes as many of the peer's envelopes as its credit allows.
  void release(Peer& peer);
  // Writes all envelopes, whatever the credit.
  void release_all();

  bool is_empty() const { return queues_.empty(); }
  bool is_latest(const Peer& peer, std::uint32_t slot_index) const {
    return queues_.at(peer.rank).envelopes.back().slot_index == slot_index;
  }
  // Whether one of the peer's receives, which have `keys`, accepts an envelope that is held for it.
  bool has_match(const Peer& peer, std::span<const MatchKey> keys) const;
  // By destination rank.
  std::map<int, std::size_t> count_envelopes() const;

 private:
  struct HeldEnvelope {
    PacketHeader header;
    std::uint32_t slot_index;
  };

  struct Queue {
    Peer* peer;
    std::deque<HeldEnvelope> envelopes;
    bool ignores_credit = false;
    bool has_job = false;
  };

  bool write_envelopes(Queue& queue);

  Outbox& outbox_;
  const Writer try_write_;
  std::map<int, Queue> queues_;  // by destination rank; only a queue's job erases it
};

}  // namespace libra
