// Evidence that all nodes still hear each other, at no message beyond the heartbeats between overlay neighbors.
//
// Level 0 is the oldest of this node's timestamps that its neighbors have last returned. Level k is the oldest of their
// levels k - 1, so it covers the links at distance k, and the levels up to the overlay's diameter cover every node.
// Level k lags by up to k hops, and gets that allowance.
//
// Invariant: if node A last accepted a timestamp of its neighbor B at time t, then no node at distance k from B has
// evidence later than t + k hop allowances. So a rack that is cut off cannot renew its own leases.
#pragma once

#include "membership/agent_runtime.h"
#include "membership/lease_evidence.h"

namespace libra::membership {

class NeighborLease {
 public:
  // A spare has no neighbors here, and no evidence.
  NeighborLease(const AgentRuntime& runtime, int node_count, int member_index);

  std::optional<NeighborRenewal> create_renewal(int member_index) const;
  // Returns the neighbors that should get a renewal before the next tick, to start or resume their leases.
  std::vector<int> handle_renewal(int sender_index, const NeighborRenewal& renewal, bool should_accept_timestamp);

  std::vector<int> list_neighbors() const;
  double get_evidence_s() const;
  std::map<int, double> list_timestamp_ages_s() const;

 private:
  struct Neighbor {
    PeerTimestamp timestamp;
    std::vector<double> evidence_s;  // by level
  };

  double get_level_time_s(int level) const;
  int count_recent_levels(double oldest_time_s) const;

  const AgentRuntime& runtime_;
  std::vector<double> evidence_s_;  // by level
  std::map<int, Neighbor> neighbors_;
};

// Returns, by node index, a lower bound on the age of each node's evidence. `seals` has an entry for each node that
// accepts no timestamp any more; a null one stands for a node that may have accepted any until now. O(nodes * degree).
std::vector<double> bound_evidence_ages_s(const AgentRuntime& runtime, int node_count,
                                          const std::map<int, const Seal*>& seals);

}  // namespace libra::membership
