// Derives from a coordinator's StatusTable who can vote and who runs the next attempt. Each query is O(members).
#pragma once

#include "membership/proposer.h"
#include "membership/requester_table.h"
#include "membership/status_table.h"

namespace libra::membership {

class RestartPlanner {
 public:
  // `stop_state` has a cause.
  RestartPlanner(const Context& context, const View& view, const StatusTable& statuses, const StopState& stop_state,
                 const RequesterTable& requesters)
      : context_(context), view_(view), statuses_(statuses), stop_state_(stop_state), requesters_(requesters) {}

  // Whether every node has ended its ranks or is lost.
  bool has_attempt_ended() const;
  // The nodes that cannot run the next attempt now.
  std::vector<int> list_unavailable_nodes() const;
  Electorate find_electorate() const;
  // Returns the replacements and spares, or nothing while a node is undecided or cannot be replaced.
  std::optional<RestartPlan> assign_members() const;
  // Whether `plan` leaves two consecutive node indices without their disks, so that no node can read some shards,
  // although one of their hosts may still return.
  bool loses_shards(const RestartPlan& plan) const;

 private:
  const Requester* find_intact_successor(int index) const;
  bool has_exited(int index) const;
  bool is_lost(int index) const;
  bool is_available(int index) const;
  bool is_attempt_fenced() const;
  std::deque<Member> list_candidates() const;
  void replace_cut_nodes(RestartPlan& plan, std::deque<Member>& candidates) const;

  const Context& context_;
  const View& view_;
  const StatusTable& statuses_;
  const StopState& stop_state_;
  const RequesterTable& requesters_;
};

}  // namespace libra::membership
