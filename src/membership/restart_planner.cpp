#include "membership/restart_planner.h"

#include <algorithm>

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

Electorate RestartPlanner::find_electorate() const {
  Electorate electorate{view_.get_member_count()};
  for (int index = 0; index < view_.get_member_count(); ++index) {
    const Member& member = view_.get_member(index);
    if (has_exited(index)) {
      electorate.has_exited_member = true;
      if (const Requester* successor = find_intact_successor(index))
        electorate.voters[index] = {successor->member, false};
    } else if (statuses_.is_responsive(index)) {
      electorate.voters[index] = {member};
    }
  }
  return electorate;
}

std::optional<RestartPlan> RestartPlanner::assign_members() const {
  const std::vector<int> vacancies = list_unavailable_nodes();
  if (!std::ranges::all_of(vacancies, [&](int index) { return is_lost(index); }) || !is_attempt_fenced()) return {};
  for (int index = view_.get_node_count(); index < view_.get_member_count(); ++index) {
    if (!is_available(index) && !is_lost(index)) return std::nullopt;
  }
  // A replacement copies the node's shards, which takes longer than waiting for the remaining links.
  if (!vacancies.empty() && statuses_.is_reconnecting()) return std::nullopt;
  std::deque<Member> candidates = list_candidates();
  if (candidates.size() < vacancies.size()) return std::nullopt;

  RestartPlan plan;
  for (const int index : vacancies) {
    // A host that rejoins with the lost node's slot probably has its shards.
    const auto successor = std::ranges::find(candidates, view_.get_member(index).slot, &Member::slot);
    if (successor == candidates.end()) continue;
    plan.replacements[index] = *successor;
    candidates.erase(successor);
  }
  for (const int index : vacancies) {
    if (plan.replacements.contains(index)) continue;
    plan.replacements[index] = candidates.front();
    candidates.pop_front();
  }
  replace_cut_nodes(plan, candidates);
  plan.spares.assign(candidates.begin(), candidates.end());
  return plan;
}

bool RestartPlanner::loses_shards(const RestartPlan& plan) const {
  if (!context_.host.has_node_local_checkpoint()) return false;
  const auto changes_host = [&](int index) {
    const auto replacement = plan.replacements.find(index);
    return replacement != plan.replacements.end() && replacement->second.slot != view_.get_member(index).slot;
  };
  const auto lacks_shards = [&](int index) {
    return changes_host(index) || (plan.replacements.contains(index) && find_intact_successor(index) == nullptr);
  };
  return std::ranges::any_of(plan.replacements, [&](const auto& entry) {
    const int index = entry.first;
    const int partner_index = (index + 1) % view_.get_node_count();
    return lacks_shards(index) && lacks_shards(partner_index) && (changes_host(index) || changes_host(partner_index));
  });
}

// The process that has rerun a member's join command, if its disk has that member's vote record of this epoch.
const Requester* RestartPlanner::find_intact_successor(int index) const {
  const Requester* successor = requesters_.find_requester(view_.get_member(index).slot);
  const VoterId voter{view_.roster.job_id, view_.roster.epoch, index};
  return successor != nullptr && successor->voter == voter ? successor : nullptr;
}

// A refusal alone may come from a firewall. Together with a new process for the same slot it shows an exit.
bool RestartPlanner::has_exited(int index) const {
  return stop_state_.exited_members.contains(index) ||
         (statuses_.has_refused(index) && requesters_.find_requester(view_.get_member(index).slot) != nullptr);
}

bool RestartPlanner::is_lost(int index) const {
  if (has_exited(index)) return true;
  const auto* verdict = std::get_if<Verdict>(&*stop_state_.cause);
  const bool is_separated = verdict != nullptr && (verdict->nodes.contains(index) ||
                                                   verdict->nodes.contains(context_.get_header().sender_index));
  const bool needs_full_timeout = view_.is_node(index) && !is_separated;
  return statuses_.get_silence(index) >=
         (needs_full_timeout ? context_.get_silence_limit() : statuses_.get_reply_window());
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

std::deque<Member> RestartPlanner::list_candidates() const {
  std::deque<Member> candidates;
  std::set<int> used_slots;
  for (int index = 0; index < view_.get_member_count(); ++index) {
    if (!is_available(index)) continue;
    used_slots.insert(view_.get_member(index).slot);
    if (!view_.is_node(index)) candidates.push_back(view_.get_member(index));
  }
  for (const auto& [slot, requester] : requesters_.get_requesters()) {
    if (!used_slots.contains(slot)) candidates.push_back(requester.member);
  }
  return candidates;
}

// Without a candidate the same nodes try again, since the cut may have healed.
void RestartPlanner::replace_cut_nodes(RestartPlan& plan, std::deque<Member>& candidates) const {
  const auto* verdict = std::get_if<Verdict>(&*stop_state_.cause);
  if (verdict == nullptr) return;
  std::map<int, int> cut_counts;
  for (const auto& [first_index, second_index] : verdict->cut_links) {
    ++cut_counts[first_index];
    ++cut_counts[second_index];
  }
  for (const auto& [first_index, second_index] : verdict->cut_links) {
    if (candidates.empty()) return;
    if (plan.replacements.contains(first_index) || plan.replacements.contains(second_index)) continue;
    const int index = cut_counts[first_index] > cut_counts[second_index] ? first_index : second_index;
    plan.replacements[index] = candidates.front();
    if (loses_shards(plan)) {
      plan.replacements.erase(index);
    } else {
      candidates.pop_front();
    }
  }
}

}  // namespace libra::membership
