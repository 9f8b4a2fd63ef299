// The role of a member, node or spare, during one epoch.
#pragma once

#include "membership/acceptor.h"
#include "membership/coordinator.h"
#include "membership/election.h"
#include "membership/link_monitor.h"
#include "membership/local_attempt.h"
#include "membership/spare_acknowledgements.h"

namespace libra::membership {

class Epoch {
 public:
  Epoch(AgentRuntime& runtime, View view, int member_index, LocalAttempt& attempt, RequesterTable& requesters,
        Acceptor& acceptor);

  // Starts the ranks of a node.
  void start_attempt();
  void handle_tick();
  // The sender of `message` is a member of this epoch.
  void handle_member_message(Message message);
  void handle_join_request(const Member& sender, const JoinRequest& request);
  void handle_vote(const Member& sender, const Vote& vote) { coordinator_.handle_vote(sender, vote); }
  void handle_refusal(int member_index);
  void handle_member_exit(int member_index);
  void handle_attempt_ended(AttemptResult result);
  void record_blockage(int node_index, Duration blocked_time) { monitor_.record_blockage(node_index, blocked_time); }
  void merge_stop_state(StopState stop_state);
  void broadcast_notice(Bytes notice) { gossip_.broadcast_notice(std::move(notice)); }

  bool has_returning_host() const;
  const View& get_view() const { return view_; }
  const StopState& get_stop_state() const { return gossip_.get_stop_state(); }
  // The overlay neighbors that have neither exited nor timed out.
  std::vector<Member> list_live_neighbors() const;
  // The overlay neighbors that have not exited.
  std::vector<Member> list_neighbors() const;
  std::vector<Member> list_polled_members() const { return coordinator_.list_responsive_members(); }
  bool should_follow_give_up(int coordinator_index) const { return !election_.has_other_quorum(coordinator_index); }
  // Whether this is a spare that hears no node, and `process`, which has the address of a member, is of another job.
  bool should_spare_yield(int member_index, const Member& process, std::uint64_t recorded_job_id) const;
  // Whether this is such a spare, and a process with another --checkpoint-dir asks for the slot of each node.
  bool has_other_directory_on_all_nodes() const;
  // A spare's silence stops no attempt, so a spare that has lost its job must notice that by itself.
  std::optional<JobOutcome> check_spare_timeout() const;

 private:
  void handle_poll(int sender_index, const Poll& poll);
  void handle_status(int sender_index, Status status);
  void check_own_pause();
  bool needs_coordinator() const;
  bool may_take_over() const;
  bool is_spare_without_nodes() const;
  bool has_other_directory(const Member& member, const Member& process, std::uint64_t recorded_job_id) const;
  bool is_neighbor_silent(int neighbor, double relative_silence) const;
  int choose_coordinator() const;
  void send_heartbeats(const std::vector<int>& neighbors);
  void send_status(int recipient_index, std::optional<LeaseReply> lease_reply = std::nullopt);
  JoinReply create_join_reply() const;
  void invite_requesters();
  void report_acknowledged_checkpoint();

  AgentRuntime& runtime_;
  const View view_;
  const int index_;
  const std::vector<int> neighbors_;
  LocalAttempt& attempt_;
  RequesterTable& requesters_;
  Acceptor& acceptor_;
  Gossip gossip_;
  Leases leases_;
  LinkMonitor monitor_;
  Election election_;
  Coordinator coordinator_;
  SpareAcknowledgements acknowledgements_{runtime_, view_};
  std::optional<AttemptResult> result_;
  TimePoint start_time_ = runtime_.get_time();
  TimePoint invitation_time_;
};

}  // namespace libra::membership
