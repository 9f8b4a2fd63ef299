// Asks senders for the envelopes that they may be holding and that this rank's receives and probes need.
//
// It does not depend on the deadlock detector, so it also works for a rank that computes between its tests. A request
// goes only to a peer whose allowance is saturated and none of whose messages was consumed for a whole interval, or
// that has been saturated for kMaxSaturatedRoundCount rounds: what is consumed may repay the overdraft slowly or, as
// with the messages of collectives, never.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "base/clock.h"
#include "p2p/outbox.h"
#include "p2p/posted_queue.h"

namespace libra {

class EnvelopeRequests {
 public:
  static constexpr Duration kInterval = std::chrono::seconds(1);
  static constexpr int kMaxSaturatedRoundCount = 5;

  EnvelopeRequests(PeerTable& peers, Outbox& outbox, const PostedQueue& posted)
      : peers_(peers), outbox_(outbox), posted_(posted) {}

  void record_failed_probe(const MatchKey& key);
  void send_if_due(TimePoint now);

  // Returns the keys in the payload of a kEnvelopeRequest.
  static std::vector<MatchKey> read_keys(ByteView payload);

 private:
  void send_request(Peer& peer, const std::vector<MatchKey>& keys);

  PeerTable& peers_;
  Outbox& outbox_;
  const PostedQueue& posted_;
  std::set<std::tuple<ContextId, int, int>> probed_keys_;  // since the previous round
  std::map<int, int> saturated_round_counts_;              // consecutive rounds, by rank
  TimePoint next_round_time_;
  std::size_t round_count_ = 0;
};

}  // namespace libra
