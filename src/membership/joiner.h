// The role of an agent that is not a member: a new process, or a former member that was replaced.
//
// It sends JoinRequests to the rendezvous addresses and to the addresses that they refer it to. The agent of slot 0
// creates the first view once every slot has applied. In a running job the coordinator of a restart admits requesters.
#pragma once

#include "membership/requester_table.h"

namespace libra::membership {

class Joiner {
 public:
  Joiner(AgentRuntime& runtime, RequesterTable& requesters, const VoteClaim& claim);

  // `referrals` are the addresses of former peers.
  void start(const std::vector<std::string>& referrals);
  void handle_tick();
  void set_claim(const VoteClaim& claim) { self_.claim = request_.claim = claim; }
  void handle_request(const Member& sender, const JoinRequest& request);
  void send_reply(const Member& recipient);
  void handle_reply(const Header& header, const JoinReply& reply);
  // The job that has answered will not admit this process, which may belong to the next one.
  void forget_job() { has_seen_job_ = false; }
  void add_referral(const std::string& address, bool should_ask_now = true);

  // Returns the outcome once the join timeout has passed without contact to a running job, or once this process has
  // turned out to belong to a job that has ended.
  std::optional<JobOutcome> check_timeout() const;
  bool belongs_to_past_job() const { return belongs_to_past_job_; }
  // `sender` claims the slot of this process or of a requester. A late process of a past job gives way to it.
  void resolve_slot_conflict(const Member& sender, const JoinRequest& request);

 private:
  std::vector<const Requester*> list_applicants() const;
  bool reject_late_processes(const std::vector<const Requester*>& applicants);
  bool can_absent_spares_form_quorum() const;
  bool has_job_lost_all_hosts() const;
  void send_requests();
  void create_job_if_complete();
  bool should_wait_for_spares() const;
  std::vector<int> list_missing_nodes() const;

  AgentRuntime& runtime_;
  RequesterTable& requesters_;
  JoinRequest request_;
  Requester self_{runtime_.get_self(), request_.claim, request_.stored_checkpoints, request_.needs_stored_checkpoint};
  std::deque<std::string> referrals_;
  TimePoint timeout_start_;
  TimePoint request_time_;
  std::optional<TimePoint> spare_wait_start_;
  std::string missing_nodes_;           // according to this agent's own table
  std::string reported_missing_nodes_;  // according to the agents that it asks
  bool has_contact_;                    // with another agent, or with this one through a rendezvous address
  bool has_slot_zero_replied_ = false;
  bool has_seen_job_ = false;
  std::uint64_t seen_job_id_ = 0;
  bool is_awaiting_leases_ = false;  // as in JoinReply
  bool belongs_to_past_job_ = false;
};

}  // namespace libra::membership
