// The parts of messages that renew and end leases. A timestamp is a reading of its sender's lease clock; others only
// return it, so no two clocks are ever compared.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/codec.h"

namespace libra::membership {

// In a Heartbeat between two nodes that are overlay neighbors. See NeighborLease.
struct NeighborRenewal {
  double timestamp_s = 0;
  // By level, on the recipient's clock: the newest timestamp that the sender has accepted from it, and then that
  // timestamp limited by each level of the sender's own evidence. Empty if the sender has accepted none.
  std::vector<double> evidence_s;

  LIBRA_FIELDS(timestamp_s, evidence_s)
};

// In a Poll. See QuorumLease.
struct LeaseOffer {
  double timestamp_s = 0;
  std::optional<double> evidence_s;  // on the recipient's clock
  bool should_seal = false;

  LIBRA_FIELDS(timestamp_s, evidence_s, should_seal)
};

// What a member that renews no lease any more has granted. An age is the time since the newest evidence.
struct Seal {
  std::map<int, double> neighbor_ages_s;     // by node index
  std::map<int, double> coordinator_ages_s;  // by member index

  LIBRA_FIELDS(neighbor_ages_s, coordinator_ages_s)
};

// In a Status that answers a LeaseOffer.
struct LeaseReply {
  double timestamp_s = 0;
  std::optional<double> endorsed_timestamp_s;  // that of the offer
  std::optional<Seal> seal;

  LIBRA_FIELDS(timestamp_s, endorsed_timestamp_s, seal)
};

}  // namespace libra::membership
