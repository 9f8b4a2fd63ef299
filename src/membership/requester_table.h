// The processes that currently ask this agent for admission, at most one per slot.
#pragma once

#include "membership/agent_runtime.h"

namespace libra::membership {

struct Requester {
  Member member;
  VoteClaim claim;
  StoredCheckpoints stored_checkpoints;
  bool needs_stored_checkpoint = false;  // as in JobOptions
  TimePoint request_time;
  bool is_contested = false;  // another process claimed the slot after this one's last request
};

class RequesterTable {
 public:
  explicit RequesterTable(AgentRuntime& runtime) : runtime_(runtime) {}

  // The first process keeps a slot until its requests stop. Returns whether `member` is new in the table.
  bool record_request(const Member& member, const JoinRequest& request);
  void remove_expired();
  void remove_requester(int slot) { requesters_.erase(slot); }
  void clear() { requesters_.clear(); }
  void reject_all(const Rejection& rejection);

  const Requester* find_requester(int slot) const;
  // The requester that has rerun the join command of `member` at its IP address.
  const Requester* find_successor(const Member& member) const;
  const std::map<int, Requester>& get_requesters() const { return requesters_; }

 private:
  AgentRuntime& runtime_;
  std::map<int, Requester> requesters_;
};

}  // namespace libra::membership
