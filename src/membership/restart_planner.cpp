#include "membership/restart_planner.h"

#include <algorithm>
#include <utility>

#include "membership/logical_placement.h"
#include "membership/overlay.h"
#include "membership/survivor_placement.h"

namespace libra::membership {

bool RestartPlanner::has_attempt_ended() const {
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_.find_result(index) == nullptr && !is_lost(index)) return false;
  }
  return true;
}

std::vector<int> RestartPlanner::list_unavailable_nodes() const {
  std::vector<int> node_indices;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (!is_available(index)) node_indices.push_back(index);
  }
  return node_indices;
}

// The nodes that a minority does not hear may be healthy, and its restart timeout lists them.
std::vector<Verdict> RestartPlanner::list_unreported_losses(const StopCause& cause) const {
  if (cause.kind != StopKind::kFailure || runtime_.options.max_restarts == 0 || !find_electorate().can_form_quorum())
    return {};
  const Placement& placement = view_.roster.placement;
  std::vector<int> named_rank_counts(view_.get_node_count());
  for (const int rank : cause.failed_ranks) ++named_rank_counts[placement.get_node_index(rank)];
  std::vector<Verdict> losses{{VerdictKind::kExited}, {VerdictKind::kMinority}};
  for (const int index : list_unavailable_nodes()) {
    if (!is_lost(index) || named_rank_counts[index] >= placement.get_local_rank_count(index)) continue;
    Verdict& loss = has_exited(index) ? losses.front() : losses.back();
    loss.node_indices.insert(index);
    loss.silence_s = std::max(loss.silence_s, convert_to_seconds(statuses_.get_silence(index)));
  }
  std::erase_if(losses, [](const Verdict& loss) { return loss.node_indices.empty(); });
  return losses;
}

Electorate RestartPlanner::find_electorate() const {
  Electorate electorate{view_.get_member_count()};
  // Each side of an even split may have taken over an address of the other, but only one has the last member.
  const int last_index = view_.get_member_count() - 1;
  const bool has_tie_breaker = statuses_.is_responsive(last_index) && !has_exited(last_index);
  for (int index = 0; index < view_.get_member_count(); ++index) {
    const Member& member = view_.get_member(index);
    if (has_exited(index)) {
      electorate.has_exited_member |= has_tie_breaker || !may_address_have_moved(index);
      if (const Requester* successor = find_intact_successor(index))
        electorate.voters[index] = {successor->member, false};
    } else if (statuses_.is_responsive(index)) {
      electorate.voters[index] = {member};
    }
  }
  return electorate;
}

// Lost spares must not keep a finished job, and cannot restart it without the result or the exit of a node.
bool RestartPlanner::is_success_final() const {
  if (statuses_.get_success_count() < std::min(view_.get_node_count(), view_.get_member_count() / 2)) return false;
  Electorate electorate = find_electorate();
  std::erase_if(electorate.voters, [this](const auto& entry) {
    return !entry.second.is_original || !statuses_.has_accepted_success(entry.first);
  });
  if (electorate.can_form_quorum()) return true;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    const bool is_lost_spare =
        !view_.is_node(index) && (has_exited(index) || statuses_.get_silence(index) >= statuses_.get_reply_window());
    if (!is_lost_spare && !statuses_.has_accepted_success(index)) return false;
  }
  return true;
}

RestartHistory RestartPlanner::update_history(const StopCause& cause) const {
  RestartHistory history = view_.history;
  for (int index = 0; index < view_.get_member_count(); ++index)
    history.command_digests.insert(view_.get_member(index).command_digest);
  const CheckpointSummary& checkpoint = stop_state_.checkpoint;
  const bool has_later_step = checkpoint.version != 0 && checkpoint.step > history.highest_step;
  if (has_later_step) history.highest_step = checkpoint.step;
  // Images are taken of a job that is stuck too.
  const bool is_stalled = cause.failure_kind == FailureKind::kNoProgress;
  const bool is_still_stalled = std::exchange(history.was_stalled, is_stalled) && is_stalled && checkpoint.image_nodes;
  if (has_later_step && !is_still_stalled) {
    history.progress_epoch = view_.roster.epoch;
    history.retry_count = 0;
    if (view_.get_node_count() == runtime_.options.placement.get_node_count()) history.planned_restart_count = 0;
  }
  const bool is_planned = cause.failure_kind == FailureKind::kPlanned;
  history.planned_restart_count += is_planned && !cause.move ? 1 : 0;
  // They have the files of the old hosts, also if the move fails.
  for (const auto& [slot, number] : stop_state_.move_destinations) {
    std::optional<int>& former_number = history.hosts[runtime_.options.get_original_slot(slot)].former_node_number;
    former_number = former_number.value_or(number);
  }
  for (const auto& [number, member] : cause.move ? cause.move->change.replacements : std::map<int, Member>())
    history.hosts[runtime_.options.get_original_slot(member.slot)].former_node_number = number;
  if (!cause.incomplete_nodes) history.file_counts.clear();
  history.record_failure(list_faults(cause), view_.get_node_count(), !is_planned && !cause.incomplete_nodes);
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (is_silent_holder(index)) history.silent_incarnations.insert(view_.get_member(index).incarnation);
  }
  return history;
}

int RestartPlanner::count_retries(const RestartHistory& history) const {
  return HostAssessment(runtime_.options, view_, history).count_retries();
}

bool RestartPlanner::may_use_survivors() const { return runtime_.options.should_restart_on_survivors; }

std::optional<MemberAssignment> RestartPlanner::assign_members(const StopCause& cause,
                                                               const RestartHistory& history) const {
  const std::vector<int> lost_node_indices = list_unavailable_nodes();
  if (!std::ranges::all_of(lost_node_indices, [&](int index) { return is_lost(index); }) || !is_attempt_fenced())
    return {};
  if (has_undecided_spare()) return std::nullopt;
  // A replacement copies the node's shards, which takes longer than waiting for the remaining links.
  if (!lost_node_indices.empty() && statuses_.is_reconnecting()) return std::nullopt;
  const JobOptions& options = runtime_.options;
  AssignmentRules rules = create_rules();
  rules.may_vacate_faulty_hosts &= !cause.incomplete_nodes;
  rules.is_last_retry = options.max_restarts > 1 && count_retries(history) == options.max_restarts;
  // A drained host stays until ranks run again, since the job may need its files.
  const std::deque<Member> candidates = list_candidates(cause.incomplete_nodes.has_value());
  std::optional<MemberAssignment> assignment(std::in_place, options, view_, history, rules, lost_node_indices,
                                             candidates);
  if (assignment->has_excluded_host() && !can_survivors_run(assignment->create_plan())) {
    rules.may_vacate_faulty_hosts = false;
    assignment.emplace(options, view_, history, rules, lost_node_indices, candidates);
  }
  if (assignment->has_new_vacancy() && !list_suspected_spares().empty()) return std::nullopt;
  return assignment;
}

AssignmentRules RestartPlanner::create_rules() const {
  const JobOptions& options = runtime_.options;
  return {.may_vacate_faulty_hosts = may_use_survivors(),
          .max_node_count = stop_state_.checkpoint.get_max_host_count(options.placement.get_node_count()),
          .does_node_zero_hold_input = options.can_hosts_rejoin && stop_state_.input.byte_count > 0,
          .has_image = stop_state_.checkpoint.image_nodes.has_value()};
}

// Those that do not answer the polls, and whose silence a member that does has reported.
std::set<int> RestartPlanner::list_silent_nodes() const {
  std::set<int> node_indices;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (!statuses_.is_responsive(index)) continue;
    for (const auto& [peer_index, silence_s] : statuses_.get_status(index).silences_s) {
      if (view_.is_node(peer_index) && !statuses_.is_responsive(peer_index)) node_indices.insert(peer_index);
    }
  }
  return node_indices;
}

std::vector<LossPrediction> RestartPlanner::predict_loss() const {
  if (runtime_.options.max_restarts == 0 || stop_state_.checkpoint.version == 0) return {};
  const std::set<int> node_indices = list_silent_nodes();
  if (node_indices.empty() || std::ssize(node_indices) == view_.get_node_count() ||
      !find_electorate().can_form_quorum())
    return {};
  std::vector<LossPrediction> predictions(view_.get_member_count(), {node_indices});
  const MemberAssignment assignment(runtime_.options, view_, view_.history, create_rules(),
                                    {node_indices.begin(), node_indices.end()}, list_candidates());
  if (assignment.has_new_vacancy() && !may_use_survivors()) return predictions;
  RestartPlan plan = assignment.create_plan();
  plan.hosts.placement = place_ranks(plan);
  if (!plan.hosts.placement) return predictions;
  const Roster roster = apply_host_change(view_.roster, plan.hosts, runtime_.options.placement);
  std::map<std::uint64_t, int> next_indices;  // by incarnation
  for (int index = 0; index < std::ssize(roster.nodes); ++index) next_indices[roster.nodes[index].incarnation] = index;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    const auto entry = next_indices.find(view_.get_member(index).incarnation);
    if (entry == next_indices.end()) continue;
    predictions[index].first_rank = roster.placement.get_first_rank(entry->second);
    predictions[index].end_rank = roster.placement.get_first_rank(entry->second + 1);
  }
  return predictions;
}

bool RestartPlanner::can_ranks_continue(const Move& move) const {
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (!is_available(index) || statuses_.find_result(index)->move_id != move.id) return false;
  }
  return true;
}

std::optional<RestartPlan> RestartPlanner::assign_moved_nodes(const Move& move, const RestartHistory& history) const {
  RestartPlan plan{.history = history, .hosts = move.is_reversed() ? move.reversal : move.change, .move = move};
  plan.restart_text = move.is_reversed() ? "the nodes stay on their hosts: " + move.error_text : move.text;
  std::deque<Member> standbys = list_candidates(move.is_reversed());
  standbys.insert(standbys.end(), view_.roster.nodes.begin(), view_.roster.nodes.end());
  std::set<std::uint64_t> node_incarnations;
  for (const Member& node : apply_host_change(view_.roster, plan.hosts, runtime_.options.placement).nodes)
    node_incarnations.insert(node.incarnation);
  const auto is_node = [&](const Member& member) { return node_incarnations.contains(member.incarnation); };
  if (std::erase_if(standbys, is_node) != node_incarnations.size()) return std::nullopt;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (const Member& node = view_.get_member(index); !is_node(node))
      plan.history.hosts[runtime_.options.get_original_slot(node.slot)].former_node_number =
          view_.roster.node_numbers[index];
  }
  std::set<std::uint64_t>& drained_incarnations = plan.history.drained_incarnations;
  for (const std::uint64_t incarnation : move.drained_incarnations)
    move.is_reversed() ? void(drained_incarnations.erase(incarnation)) : void(drained_incarnations.insert(incarnation));
  // A requester may be gone, and as a spare it would raise the quorum that a reversal needs.
  std::ranges::copy_if(standbys, std::back_inserter(plan.spares), [&](const Member& standby) {
    return view_.find_member(&Member::incarnation, standby.incarnation) &&
           !drained_incarnations.contains(standby.incarnation);
  });
  for (const auto& [number, member] : plan.hosts.replacements)
    plan.history.silent_incarnations.erase(member.incarnation);
  return plan;
}

std::vector<Member> RestartPlanner::list_absent_destinations(const Move& move) const {
  const std::deque<Member> standbys = list_candidates();
  std::vector<Member> hosts;
  for (const auto& [number, member] : move.change.replacements) {
    if (std::ranges::count(standbys, member.incarnation, &Member::incarnation) == 0) hosts.push_back(member);
  }
  return hosts;
}

// Faults on most hosts have a common cause.
bool RestartPlanner::can_survivors_run(const RestartPlan& plan) const {
  const auto node_count = runtime_.options.placement.get_node_count() - std::ssize(plan.hosts.vacant_node_numbers);
  return 2 * node_count >= view_.get_node_count() && place_ranks(plan);
}

// The term may have just begun, so the silence is also that which the spare's neighbors report.
std::vector<Member> RestartPlanner::list_suspected_spares() const {
  const Duration limit = runtime_.get_silence_limit() - 2 * runtime_.get_tick();
  std::vector<Member> spares;
  for (int index = view_.get_node_count(); index < view_.get_member_count(); ++index) {
    const Member& spare = view_.get_member(index);
    if (is_available(index) || has_exited(index) || requesters_.find_requester(spare.slot) != nullptr) continue;
    const auto has_lost_spare = [&](int neighbor) {
      if (!statuses_.is_responsive(neighbor)) return false;
      const std::map<int, double>& silences_s = statuses_.get_status(neighbor).silences_s;
      return silences_s.contains(index) && silences_s.at(index) >= convert_to_seconds(limit);
    };
    const std::vector<int> neighbors = list_overlay_neighbors(index, view_.get_node_count(), view_.get_member_count());
    if (statuses_.get_silence(index) < limit && std::ranges::none_of(neighbors, has_lost_spare))
      spares.push_back(spare);
  }
  return spares;
}

bool RestartPlanner::has_undecided_spare() const {
  for (int index = view_.get_node_count(); index < view_.get_member_count(); ++index) {
    if (!is_available(index) && !is_lost(index)) return true;
  }
  return false;
}

std::set<int> RestartPlanner::list_absent_former_slots() const {
  std::set<int> slots;
  for (const auto& [slot, host] : view_.history.hosts) {
    if (host.former_node_number && !view_.find_member(&Member::slot, slot)) slots.insert(slot);
  }
  return slots;
}

bool RestartPlanner::may_lost_node_return() const {
  return std::ranges::any_of(list_unavailable_nodes(),
                             [this](int index) { return runtime_.options.can_hosts_rejoin || !has_exited(index); });
}

// Whether the member may have checkpoint files, and may answer again.
bool RestartPlanner::is_silent_holder(int index) const {
  if (is_available(index) || has_exited(index)) return false;
  return view_.is_node(index) ||
         view_.history.find_former_node_number(runtime_.options.get_original_slot(view_.get_member(index).slot));
}

bool RestartPlanner::may_former_host_return() const {
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (is_silent_holder(index)) return true;
  }
  return may_lost_node_return() || !view_.history.silent_incarnations.empty() ||
         !view_.history.drained_incarnations.empty() ||
         (runtime_.options.can_hosts_rejoin && !list_absent_former_slots().empty());
}

// Any rank may be as large as the largest so far. A new host may have as little memory as the smallest known one,
// and a node has room for the ranks that it has just run.
std::optional<Placement> RestartPlanner::place_ranks(const RestartPlan& plan) const {
  const Placement& initial_placement = runtime_.options.placement;
  std::uint64_t rank_size = 1;
  std::uint64_t min_available_size = UINT64_MAX;
  std::map<int, std::uint64_t> available_sizes;  // by node number
  for (int index = 0; index < view_.get_node_count(); ++index) {
    const AttemptResult* result = statuses_.find_result(index);
    if (result == nullptr) continue;
    rank_size = std::max(rank_size, result->memory.rank_size);
    min_available_size = std::min(min_available_size, result->memory.available_size);
    available_sizes[view_.roster.node_numbers[index]] = result->memory.available_size;
  }
  std::map<int, int> capacities;
  for (int number = 0; number < initial_placement.get_node_count(); ++number) {
    if (plan.hosts.vacant_node_numbers.contains(number)) continue;
    const bool is_known = available_sizes.contains(number) && !plan.hosts.replacements.contains(number);
    const std::uint64_t available_size = is_known ? available_sizes[number] : min_available_size;
    capacities[number] =
        static_cast<int>(std::min<std::uint64_t>(available_size / rank_size, runtime_.options.max_local_rank_count));
  }
  for (int index = 0; index < view_.get_node_count(); ++index) {
    const auto capacity = capacities.find(view_.roster.node_numbers[index]);
    if (capacity != capacities.end())
      capacity->second = std::max(capacity->second, view_.roster.placement.get_local_rank_count(index));
  }
  if (const std::optional<Placement>& nodes = stop_state_.checkpoint.image_nodes)
    return place_logical_nodes(*nodes, initial_placement.get_node_count(), capacities);
  return place_on_survivors(initial_placement, capacities);
}

// The process that has rerun a member's join command, if no later epoch is known and its disk has that member's vote
// record of this epoch. So does its record from the round that began this epoch: it has not voted since.
const Requester* RestartPlanner::find_intact_successor(int index) const {
  const Member& member = view_.get_member(index);
  const Roster& roster = view_.roster;
  const Requester* successor = requesters_.find_successor(member);
  if (successor == nullptr || runtime_.get_highest_epoch(roster.job_id) > roster.epoch) return nullptr;
  const VoteClaim& claim = successor->claim;
  const bool has_voted_on_epoch = claim.has_voted && claim.incarnations.contains(member.incarnation) &&
                                  claim.voter.job_id == roster.job_id && claim.voter.epoch + 1 == roster.epoch;
  return has_voted_on_epoch || claim.voter == VoterId{roster.job_id, roster.epoch, index} ? successor : nullptr;
}

// A refusal alone may come from a firewall. Together with a new process at the member's IP address it completes a
// quorum. The address may have moved, so that does not shorten the wait for the member's lease.
// The only node has no lease, so its successor must also have its kernel or its vote file.
bool RestartPlanner::has_exited(int index) const {
  if (stop_state_.exited_members.contains(index)) return true;
  const Member& member = view_.get_member(index);
  const Requester* successor = statuses_.has_refused(index) ? requesters_.find_successor(member) : nullptr;
  if (successor == nullptr) return false;
  const bool is_only_node = view_.is_node(index) && view_.get_node_count() == 1;
  return !is_only_node || successor->member.host_id == member.host_id || find_intact_successor(index) != nullptr;
}

// Requires has_exited(index).
bool RestartPlanner::may_address_have_moved(int index) const {
  const Member& member = view_.get_member(index);
  return !stop_state_.exited_members.contains(index) &&
         requesters_.find_successor(member)->member.machine_id != member.machine_id;
}

bool RestartPlanner::is_lost(int index) const {
  if (has_exited(index)) return true;
  const auto* verdict = std::get_if<Verdict>(&*stop_state_.cause);
  const bool is_separated = verdict != nullptr && (verdict->node_indices.contains(index) ||
                                                   verdict->node_indices.contains(runtime_.get_header().sender_index));
  const bool needs_full_timeout = view_.is_node(index) && !is_separated;
  return statuses_.get_silence(index) >=
         (needs_full_timeout ? runtime_.get_silence_limit() : statuses_.get_reply_window());
}

bool RestartPlanner::is_available(int index) const {
  return statuses_.is_responsive(index) && !has_exited(index) &&
         (!view_.is_node(index) || statuses_.find_result(index) != nullptr);
}

// Spares alone must not restart an attempt whose nodes may all be running on the other side of a partition.
bool RestartPlanner::is_attempt_fenced() const {
  for (int index = 0; index < view_.get_node_count(); ++index) {
    if (statuses_.find_result(index) != nullptr || has_exited(index)) return true;
  }
  return false;
}

std::deque<Member> RestartPlanner::list_candidates(bool includes_drained_hosts) const {
  std::deque<Member> candidates;
  std::set<int> used_slots;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (!is_available(index)) continue;
    used_slots.insert(view_.get_member(index).slot);
    if (!view_.is_node(index)) candidates.push_back(view_.get_member(index));
  }
  for (const auto& [slot, requester] : requesters_.get_requesters()) {
    const bool is_drained = view_.history.drained_incarnations.contains(requester.member.incarnation);
    if (!used_slots.contains(slot) && (!is_drained || includes_drained_hosts)) candidates.push_back(requester.member);
  }
  return candidates;
}

// A node that a verdict names is lost although it has returned, unless others are: the nodes that outlive a majority
// name themselves. A cut link is no loss of either end.
std::map<int, HostFault> RestartPlanner::list_faults(const StopCause& cause) const {
  std::map<int, HostFault> faults;
  const auto get_slot = [this](int index) { return runtime_.options.get_original_slot(view_.get_member(index).slot); };
  const auto add_fault = [&](int index, FaultKind kind) -> HostFault& {
    const HostFault fault{.kind = kind,
                          .epoch = view_.roster.epoch,
                          .machine_id = view_.get_member(index).machine_id,
                          .is_refundable = true};
    return faults.try_emplace(get_slot(index), fault).first->second;
  };
  const std::vector<int> unavailable_indices = list_unavailable_nodes();
  for (const int index : unavailable_indices) add_fault(index, FaultKind::kLoss);
  const auto* verdict = std::get_if<Verdict>(&*stop_state_.cause);
  if (verdict == nullptr) {
    RankSet ranks(cause.failed_ranks);
    ranks.merge(stop_state_.failed_ranks);
    const std::vector<int> crashed_ranks = stop_state_.failed_ranks.list_ranks();
    for (const int rank : ranks.list_ranks()) {
      HostFault& fault = add_fault(view_.roster.placement.get_node_index(rank), FaultKind::kRankFailure);
      if (fault.kind != FaultKind::kRankFailure) continue;
      fault.ranks.insert(rank);
      // After one rank's exit, the exits of the others do not show whether they would have failed too.
      fault.is_refundable =
          std::ranges::binary_search(crashed_ranks, rank) || cause.failure_kind == FailureKind::kNoProgress;
    }
  } else if (verdict->kind == VerdictKind::kLinkCut) {
    for (const auto& [first_index, second_index] : verdict->cut_links) {
      if (!is_available(first_index) || !is_available(second_index)) continue;
      for (const auto& [index, peer] : {std::pair(first_index, second_index), std::pair(second_index, first_index)}) {
        HostFault& fault = add_fault(index, FaultKind::kCutLink);
        fault.peer_slots.insert(get_slot(peer));
        fault.is_isolated = statuses_.find_result(index)->is_isolated;
      }
    }
  } else if (std::ranges::includes(verdict->node_indices, unavailable_indices)) {
    for (const int index : verdict->node_indices) add_fault(index, FaultKind::kLoss);
  }
  return faults;
}

}  // namespace libra::membership
