// The members of one epoch. A member index is a node index, or the node count plus an index into the spares.
#pragma once

#include <map>
#include <set>

#include "membership/host_history.h"
#include "membership/job.h"

namespace libra::membership {

// The value of a consensus round: how the next view differs from the current one. It is sent to every voter, so it
// does not repeat the nodes that stay.
struct RestartPlan {
  std::uint64_t plan_id = 0;
  RestartHistory history;
  CheckpointSummary checkpoint;
  InputSummary input;
  std::string restart_text;
  HostChange hosts;
  std::vector<Member> spares;
  std::optional<JobProfile> profile;
  double start_delay_s = 0;  // as in View
  std::optional<Move> move;  // as in Roster

  LIBRA_FIELDS(plan_id, history, checkpoint, input, restart_text, hosts, spares, profile, start_delay_s, move)
};

// Returns a roster with only the nodes, their numbers and the placement.
inline Roster apply_host_change(const Roster& roster, const HostChange& change, const Placement& initial_placement) {
  std::map<int, Member> nodes = change.replacements;
  for (std::size_t index = 0; index < roster.nodes.size(); ++index)
    nodes.emplace(roster.node_numbers[index], roster.nodes[index]);
  Roster next{.placement = change.placement.value_or(initial_placement)};
  for (auto& [number, member] : nodes) {
    if (change.vacant_node_numbers.contains(number)) continue;
    next.node_numbers.push_back(number);
    next.nodes.push_back(std::move(member));
  }
  return next;
}

struct View {
  Roster roster;
  std::vector<Member> spares;
  RestartHistory history;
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

  // Only a command of the first view may join a running job.
  bool admits_command(std::uint64_t command_digest) const {
    return history.command_digests.contains(command_digest) || find_member(&Member::command_digest, command_digest);
  }

  bool has_common_command() const {
    std::set<std::uint64_t> digests = history.command_digests;
    for (int index = 0; index < get_member_count(); ++index) digests.insert(get_member(index).command_digest);
    return digests.size() == 1;
  }

  View apply_plan(const RestartPlan& plan, const Placement& initial_placement) const {
    Roster next = apply_host_change(roster, plan.hosts, initial_placement);
    next.job_id = roster.job_id;
    next.epoch = roster.epoch + 1;
    next.plan_id = plan.plan_id;
    next.restart_text = plan.restart_text;
    next.checkpoint = plan.checkpoint;
    next.input = plan.input;
    next.resume_evidence = roster.resume_evidence;
    next.move = plan.move;
    next.move_epoch_count = roster.move_epoch_count + (plan.move ? 1 : 0);
    next.move_count = roster.move_count;
    if (plan.move && !plan.move->is_reversed()) ++next.move_count;
    if (plan.move && plan.move->is_reversed() && roster.move && roster.move->id == plan.move->id) --next.move_count;
    return {std::move(next), plan.spares, plan.history, plan.profile, plan.start_delay_s};
  }

  LIBRA_FIELDS(roster, spares, history, profile, start_delay_s)
};

}  // namespace libra::membership
