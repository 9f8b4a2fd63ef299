// One member's part in fencing during one epoch. Invariant: once a rank of a later epoch may start, the lease of every
// node that still has ranks of this epoch has expired.
//
// A node's lease lasts from its newest evidence: that of NeighborLease or, once the attempt has a cause, that of a
// coordinator's QuorumLease. Before a ballot that replaces a node without proof of its exit, the coordinator has the
// voters seal: each stops contributing evidence for good and reports what it has contributed. From that follows when
// the lost nodes' leases expire, and the plan delays the next ranks until then.
#pragma once

#include "membership/local_attempt.h"
#include "membership/neighbor_lease.h"
#include "membership/proposer.h"
#include "membership/quorum_lease.h"

namespace libra::membership {

// Zero if no attempt can start while a node's ranks may still run.
Duration compute_lease_duration(const JobOptions& options);

class Leases {
 public:
  // `stop_state` is the epoch's current one.
  Leases(AgentRuntime& runtime, const View& view, const StopState& stop_state, LocalAttempt& attempt);

  // Call once the attempt has started. This and handle_heartbeat return the members that need a heartbeat at once.
  std::vector<int> start();
  std::optional<NeighborRenewal> create_renewal(int member_index) const;
  std::vector<int> handle_heartbeat(int sender_index, const Heartbeat& heartbeat);
  std::optional<LeaseReply> answer_poll(int sender_index, const Poll& poll);

  // The remaining methods are for a coordinator.
  void prepare_offers();
  std::optional<LeaseOffer> create_offer(int member_index) const;
  // Returns whether `reply` has the first seal of that member.
  bool handle_reply(int sender_index, const LeaseReply& reply);
  bool has_seal(int member_index) const { return seals_.contains(member_index); }
  // Makes the following offers ask for seals. Returns false if they already do.
  bool request_seals();
  // Returns how long the next ranks must wait if `lost_node_indices` may still have ranks, or nothing while a seal is
  // missing.
  std::optional<double> find_start_delay_s(const std::vector<int>& lost_node_indices,
                                           const Electorate& electorate) const;

 private:
  bool is_enabled() const { return duration_s_ > 0; }
  void add_evidence(double evidence_s);
  Seal create_seal() const;
  std::optional<double> bound_endorsement_age_s(const Electorate& electorate) const;

  AgentRuntime& runtime_;
  const View& view_;
  const StopState& stop_state_;
  LocalAttempt& attempt_;
  const double duration_s_;
  const double entry_time_s_;
  Lease lease_;
  std::optional<NeighborLease> neighbor_lease_;  // if enabled
  QuorumLease quorum_lease_;
  std::map<int, double> endorsement_times_s_;  // by the member index of the coordinator
  bool is_sealed_ = false;
  bool is_requesting_seals_ = false;
  std::map<int, Seal> seals_;  // the newest of each member
};

}  // namespace libra::membership
