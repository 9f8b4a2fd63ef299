// The temporary role that polls every member and then gives a verdict, plans a restart or ends the job.
//
// It exists only while a member suspects a node or an attempt is ending, and costs two messages per member and tick.
// Safety does not depend on there being only one: views are chosen by consensus. Its decisions are messages to itself.
#pragma once

#include "membership/gossip.h"
#include "membership/leases.h"
#include "membership/restart_planner.h"

namespace libra::membership {

class Coordinator {
 public:
  Coordinator(AgentRuntime& runtime, const View& view, const Gossip& gossip, const RequesterTable& requesters,
              Leases& leases);

  bool is_active() const { return statuses_.has_value(); }
  void begin_term();
  void end_term();

  void record_complete_node(int node_index) { complete_nodes_.insert(node_index); }

  // These do nothing outside a term.
  void handle_tick();
  void handle_status(int sender_index, Status status);
  void handle_vote(const Member& sender, const Vote& vote);
  void handle_refusal(int member_index);
  void send_polls();
  void decide_next_step();
  // The members that answer, or none outside a term.
  std::vector<Member> list_responsive_members() const;

 private:
  bool is_needed() const;
  bool has_stalled_node() const;
  bool has_all_seals() const;
  void announce_plan(const RestartPlan& plan);
  bool should_detect_failures() const;
  void check_for_failure();
  std::string format_further_failures(const RestartPlanner& planner, StopCause cause) const;
  RestartPlanner create_planner() const;
  bool has_quorum() const { return create_planner().find_electorate().can_form_quorum(); }
  bool have_all_ranks_succeeded() const;
  bool decide_on_success();
  void decide_after_stop(const StopCause& cause);
  bool continue_move(const RestartPlanner& planner, Move move, const JobOutcome& outcome,
                     const RestartHistory& history);
  void restart_or_time_out(const RestartPlanner& planner, const StopCause& cause, const JobOutcome& outcome,
                           const RestartHistory& history);
  bool should_wait_for_lost_nodes(const RestartPlanner& planner, const MemberAssignment& assignment) const;
  void propose_plan(const RestartPlanner& planner, RestartPlan plan, Electorate electorate, const JobOutcome& outcome);
  void start_ballot(const RestartPlanner& planner, RestartPlan plan, Electorate electorate, const JobOutcome& outcome);
  std::optional<double> fence_lost_nodes(const RestartPlanner& planner, const Electorate& electorate);
  std::vector<AttemptResult> list_results() const;
  void end_job(JobOutcome outcome);

  AgentRuntime& runtime_;
  const View& view_;
  const Gossip& gossip_;
  const RequesterTable& requesters_;
  Leases& leases_;
  std::optional<StatusTable> statuses_;
  Proposer proposer_;
  std::set<int> complete_nodes_;  // this node and former coordinators, if they have a complete result
  int link_cut_tick_count_ = 0;
  std::optional<TimePoint> success_time_;  // when this agent first knew that all ranks have returned 0
  std::optional<TimePoint> restart_deadline_;
  std::optional<TimePoint> move_time_;      // when the ranks of a move were first known to have ended
  std::optional<TimePoint> minority_time_;  // when a restart last lacked a quorum
  bool could_restart_ = false;              // at any time so far, with the hosts that were present
  bool has_recorded_end_ = false;           // in the phase log
};

}  // namespace libra::membership
