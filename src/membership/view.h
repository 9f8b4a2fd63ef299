// The members of one epoch. A member index is a node index, or the node count plus an index into the spares.
#pragma once

#include <map>

#include "membership/job.h"

namespace libra::membership {

// The value of a consensus round: how the next view differs from the current one. It is sent to every voter, so it
// does not repeat the nodes that stay.
struct RestartPlan {
  std::uint64_t attempt_id = 0;
  int retry_count = 0;
  std::string restart_text;
  std::map<int, Member> replacements;  // by node index
  std::vector<Member> spares;
  std::optional<JobProfile> profile;
  double start_delay_s = 0;  // as in View

  LIBRA_FIELDS(attempt_id, retry_count, restart_text, replacements, spares, profile, start_delay_s)
};

struct View {
  Roster roster;
  std::vector<Member> spares;
  int retry_count = 0;                // restarts in a row without a new confirmed checkpoint
  std::optional<JobProfile> profile;  // of the earlier attempts
  double start_delay_s = 0;           // from the receipt of this view until the earlier attempts' leases have expired

  int get_node_count() const { return static_cast<int>(roster.nodes.size()); }
  int get_member_count() const { return get_node_count() + static_cast<int>(spares.size()); }
  bool is_node(int index) const { return index >= 0 && index < get_node_count(); }
  bool is_member(int index) const { return index >= 0 && index < get_member_count(); }
  const Member& get_member(int index) const {
    return is_node(index) ? roster.nodes[index] : spares[index - get_node_count()];
  }

  // Returns the index of the member whose `field` equals `value`. O(members).
  template <typename Field>
  std::optional<int> find_member(Field Member::*field, const Field& value) const {
    for (int index = 0; index < get_member_count(); ++index) {
      if (get_member(index).*field == value) return index;
    }
    return std::nullopt;
  }

  View apply_plan(const RestartPlan& plan) const {
    View next{roster, plan.spares, plan.retry_count, plan.profile, plan.start_delay_s};
    ++next.roster.epoch;
    ++next.roster.restart_count;
    next.roster.attempt_id = plan.attempt_id;
    next.roster.restart_text = plan.restart_text;
    for (const auto& [node_index, member] : plan.replacements) {
      if (is_node(node_index)) next.roster.nodes[node_index] = member;
    }
    return next;
  }

  LIBRA_FIELDS(roster, spares, retry_count, profile, start_delay_s)
};

}  // namespace libra::membership
