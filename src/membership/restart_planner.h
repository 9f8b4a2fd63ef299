// Derives from a coordinator's StatusTable who can vote and who runs the next attempt. Each query is O(members).
#pragma once

#include "membership/member_assignment.h"
#include "membership/proposer.h"
#include "membership/requester_table.h"
#include "membership/status_table.h"

namespace libra::membership {

class RestartPlanner {
 public:
  // Only find_electorate(), is_success_final() and predict_loss() are valid while `stop_state` has no cause.
  RestartPlanner(const AgentRuntime& runtime, const View& view, const StatusTable& statuses,
                 const StopState& stop_state, const RequesterTable& requesters)
      : runtime_(runtime), view_(view), statuses_(statuses), stop_state_(stop_state), requesters_(requesters) {}

  // Whether every node has ended its ranks or is lost.
  bool has_attempt_ended() const;
  // The nodes that cannot run the next attempt now.
  std::vector<int> list_unavailable_nodes() const;
  // The verdicts on the nodes that a restart must replace although `cause` does not name all of their ranks.
  std::vector<Verdict> list_unreported_losses(const StopCause& cause) const;
  Electorate find_electorate() const;
  // Whether so many members have accepted the attempt's success that no plan can be chosen.
  bool is_success_final() const;
  // The history once this attempt is restarted.
  RestartHistory update_history(const StopCause& cause) const;
  // The restarts, the next one included, that count against --max-restarts.
  int count_retries(const RestartHistory& history) const;
  bool may_use_survivors() const;
  // Returns nothing while a member is undecided.
  std::optional<MemberAssignment> assign_members(const StopCause& cause, const RestartHistory& history) const;
  // Whether every node has ended its ranks where `move` has frozen them.
  bool can_ranks_continue(const Move& move) const;
  // Returns the plan for `move`, or nothing if one of its hosts is not present.
  std::optional<RestartPlan> assign_moved_nodes(const Move& move, const RestartHistory& history) const;
  // The new hosts of `move` that are not present.
  std::vector<Member> list_absent_destinations(const Move& move) const;
  // The spares that do not answer, but have been silent too briefly to count as lost.
  std::vector<Member> list_suspected_spares() const;
  bool has_undecided_spare() const;
  // The --node-index of each host that has been a node and is no member now.
  std::set<int> list_absent_former_slots() const;
  // Whether a node of this attempt may answer again or be rerun.
  bool may_lost_node_return() const;
  // The same for any host that has been a node.
  bool may_former_host_return() const;
  // Places the ranks of the plan's vacant numbers. Returns nothing if the remaining hosts lack the memory.
  std::optional<Placement> place_ranks(const RestartPlan& plan) const;
  // By member index. Empty unless some nodes are silent, and the others could restart from a checkpoint without them.
  std::vector<LossPrediction> predict_loss() const;

 private:
  std::set<int> list_silent_nodes() const;
  AssignmentRules create_rules() const;
  const Requester* find_intact_successor(int index) const;
  bool has_exited(int index) const;
  bool may_address_have_moved(int index) const;
  bool is_lost(int index) const;
  bool is_available(int index) const;
  bool is_silent_holder(int index) const;
  bool is_attempt_fenced() const;
  std::deque<Member> list_candidates(bool includes_drained_hosts = false) const;
  bool can_survivors_run(const RestartPlan& plan) const;
  std::map<int, HostFault> list_faults(const StopCause& cause) const;  // by original slot

  const AgentRuntime& runtime_;
  const View& view_;
  const StatusTable& statuses_;
  const StopState& stop_state_;
  const RequesterTable& requesters_;
};

}  // namespace libra::membership
