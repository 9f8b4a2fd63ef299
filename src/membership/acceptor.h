// The Paxos acceptor for the round that ends the current epoch.
//
// Invariant: a vote is sent only once it is durable. A process that finds a record on its disk continues that vote; a
// record of another job or epoch gives it no vote in the current round, unless it is from the round that began this
// epoch. No member both accepts a plan and the success of the attempt, so a quorum for one excludes a quorum for the
// other.
#pragma once

#include "membership/agent_runtime.h"

namespace libra::membership {

struct VoteRecord {
  std::uint64_t parameter_digest = 0;
  Vote vote;
  std::vector<std::string> peer_addresses;  // for rejoining when no rendezvous address answers
  std::vector<PastJobEnd> past_jobs;        // the last ones that have ended in this directory, oldest first
  std::set<std::uint64_t> incarnations;     // of the processes that wrote it since one of them entered an epoch
  PastCommand past_command;                 // until the next job begins
  PastCommand common_command;               // as in VoteClaim
  int member_count = 0;                     // of the vote's epoch

  LIBRA_FIELDS(parameter_digest, vote, peer_addresses, past_jobs, incarnations, past_command, common_command,
               member_count)
};

class Acceptor {
 public:
  explicit Acceptor(AgentRuntime& runtime) : runtime_(runtime) {}

  // Ignores a damaged record, and the vote of a job with other parameters.
  void load_record(ByteView bytes);
  void begin_epoch(const View& view, int member_index, std::vector<std::string> peer_addresses);
  void handle_request(const Header& header, const VoteRequest& request);
  void handle_record_persisted();
  // Returns false if this member has accepted a plan. Otherwise it casts no further vote in this epoch.
  bool accept_success();
  // Replaces the vote with the end of its job.
  void record_job_end(PastJobEnd end);

  // Returns the end of the sender's job, if this agent's disk had it.
  const PastJobEnd* find_past_job(const Header& header) const;
  VoteClaim create_claim() const;
  const VoteRecord& get_record() const { return record_; }

 private:
  void persist_and_reply();
  VoterRole get_role() const;

  AgentRuntime& runtime_;
  VoteRecord record_;
  std::map<int, Member> waiting_proposers_;  // by member index
  bool is_dirty_ = false;
  bool is_closed_ = false;  // for further votes in this epoch
};

}  // namespace libra::membership
