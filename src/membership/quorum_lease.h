// A coordinator's evidence that a quorum still hears it. It renews the survivors' leases during their grace period,
// when a lost node has stopped the renewals between neighbors. It costs no message beyond the polls and their replies.
//
// Invariant: a member's evidence is later than neither the coordinator's receipt of that member's timestamp nor an
// offer that every member of some quorum has endorsed.
#pragma once

#include "membership/agent_runtime.h"
#include "membership/lease_evidence.h"

namespace libra::membership {

class QuorumLease {
 public:
  QuorumLease(const AgentRuntime& runtime, int member_count) : runtime_(runtime), member_count_(member_count) {}

  void handle_reply(int sender_index, const LeaseReply& reply);
  // Call before each round of offers. O(members).
  void update_evidence(bool has_exited_member);

  // On the clock of that member.
  std::optional<double> find_evidence_s(int member_index) const;
  // A lower bound on the age of the evidence that the member has been given.
  double get_evidence_age_s(int member_index) const;

 private:
  struct Endorser {
    PeerTimestamp timestamp;
    double offer_time_s = kNoEvidence;
  };

  const AgentRuntime& runtime_;
  int member_count_;
  std::map<int, Endorser> endorsers_;  // by member index
  double quorum_time_s_ = kNoEvidence;
  std::optional<double> first_exit_time_s_;
};

}  // namespace libra::membership
