// Derives from a coordinator's census who can vote and who runs the next attempt. Each query is O(members).
#pragma once

#include "membership/applicant_table.h"
#include "membership/census.h"
#include "membership/proposer.h"

namespace libra::membership {

class RestartPlanner {
 public:
  // `stop_state` has a cause.
  RestartPlanner(const Context& context, const View& view, const Census& census, const StopState& stop_state,
                 const ApplicantTable& applicants)
      : context_(context), view_(view), census_(census), stop_state_(stop_state), applicants_(applicants) {}

  // Whether every node has ended its ranks or is lost.
  bool has_attempt_ended() const;
  // The nodes that cannot run the next attempt now.
  std::vector<int> list_unavailable_nodes() const;
  Electorate find_electorate() const;
  // Returns the replacements and spares, or nothing while a node is undecided or cannot be replaced.
  std::optional<RestartPlan> assign_members() const;
  // Whether `plan` gives two consecutive node indices to other hosts, so that no node can read some shards.
  bool loses_shards(const RestartPlan& plan) const;

 private:
  bool has_exited(int index) const;
  bool is_lost(int index) const;
  bool is_available(int index) const;
  bool is_attempt_fenced() const;
  std::deque<Member> list_candidates() const;
  void replace_cut_nodes(RestartPlan& plan, std::deque<Member>& candidates) const;

  const Context& context_;
  const View& view_;
  const Census& census_;
  const StopState& stop_state_;
  const ApplicantTable& applicants_;
};

}  // namespace libra::membership
