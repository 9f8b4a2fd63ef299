// The Paxos proposer for the round that ends the current epoch. A ballot costs two round trips to every voter.
//
// A quorum is a majority of the epoch's members. Exactly half is a quorum too if it consists of original processes
// and a member outside it had exited before the ballot began. Two such halves cannot be disjoint, since each would
// have voted after a member of the other had exited. This lets a job of two nodes replace either of them.
#pragma once

#include "membership/agent_runtime.h"

namespace libra::membership {

struct Voter {
  Member process;
  bool is_original = true;  // false for a later process that has the member's vote record
};

struct Electorate {
  int member_count = 0;
  bool has_exited_member = false;
  std::map<int, Voter> voters;  // the reachable ones, by member index

  bool is_quorum(const std::set<int>& member_indices) const;
  bool can_form_quorum() const;
  std::set<int> list_original_voters() const;
};

class Proposer {
 public:
  explicit Proposer(AgentRuntime& runtime) : runtime_(runtime) {}

  // Whether no ballot is open and the backoff after a lost one has passed.
  bool is_idle() const;
  void start_ballot(Electorate electorate, RestartPlan plan);
  void cancel_ballot() { request_.reset(); }
  void handle_tick();
  // Returns the plan once it is chosen. It can be that of another proposer.
  std::optional<RestartPlan> handle_vote(const Member& sender, const Vote& vote);

 private:
  bool can_end_first_phase() const;
  void start_second_phase();
  void send_requests();
  void back_off();

  AgentRuntime& runtime_;
  Electorate electorate_;
  std::optional<VoteRequest> request_;
  RestartPlan plan_;
  Ballot plan_ballot_;  // in which a voter accepted plan_, if any did
  std::set<int> supporters_;
  std::uint64_t highest_round_ = 0;
  int lost_ballot_count_ = 0;
  TimePoint start_time_;  // of the ballot
  TimePoint deadline_;    // of the open phase, or of the backoff
};

}  // namespace libra::membership
