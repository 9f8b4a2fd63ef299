#include "membership/member_assignment.h"

#include <algorithm>

namespace libra::membership {

MemberAssignment::MemberAssignment(const JobOptions& options, const View& view, RestartHistory history,
                                   const std::vector<int>& lost_nodes, std::deque<Member> candidates)
    : options_(options), view_(view), candidates_(std::move(candidates)), plan_{.history = std::move(history)} {
  for (int number = 0; number < options.placement.get_node_count(); ++number) {
    if (!std::ranges::binary_search(view.roster.node_numbers, number)) plan_.vacant_numbers.insert(number);
  }
  std::set<int> lost_numbers;
  for (const int index : lost_nodes) {
    record_former_host(index);
    lost_numbers.insert(view.roster.node_numbers[index]);
  }
  plan_.vacant_numbers.insert(lost_numbers.begin(), lost_numbers.end());
  const auto is_any_host = [](const Member&, int) { return true; };
  fill_vacancies(plan_.vacant_numbers,
                 [this](const Member& member, int number) { return find_former_number(member) == number; });
  fill_vacancies(lost_numbers, is_any_host);
  fill_vacancies(plan_.vacant_numbers, is_any_host);
  has_new_vacancy_ =
      std::ranges::any_of(lost_numbers, [this](int number) { return plan_.vacant_numbers.contains(number); });
}

bool MemberAssignment::recall_former_hosts(const std::map<int, int>& incomplete_nodes) {
  std::set<std::pair<int, int>> nodes_by_file_count;
  for (const auto& [index, file_count] : incomplete_nodes) {
    if (view_.is_node(index)) nodes_by_file_count.emplace(file_count, index);
  }
  for (const bool needs_same_number : {true, false}) {
    for (const auto& [file_count, index] : nodes_by_file_count) {
      if (!needs_same_number || file_count == 0) replace_incomplete_node(index, file_count, needs_same_number);
    }
  }
  return std::ranges::any_of(plan_.replacements,
                             [this](const auto& entry) { return may_have_more_files(entry.second, 0); });
}

void MemberAssignment::replace_cut_nodes(const std::set<std::pair<int, int>>& cut_links) {
  std::map<int, int> cut_counts;
  for (const auto& [first_index, second_index] : cut_links) {
    ++cut_counts[first_index];
    ++cut_counts[second_index];
  }
  const auto is_removed = [this](int index) {
    const int number = view_.roster.node_numbers[index];
    return plan_.replacements.contains(number) || plan_.vacant_numbers.contains(number);
  };
  const auto count_earlier_cuts = [this](int index) {
    const auto entry = view_.history.cut_slots.find(options_.get_original_slot(view_.get_member(index).slot));
    return entry == view_.history.cut_slots.end() ? 0 : entry->second;
  };
  const auto get_suspicion = [&](int index) { return std::pair(cut_counts[index], count_earlier_cuts(index)); };
  for (const auto& [first_index, second_index] : cut_links) {
    if (is_removed(first_index) || is_removed(second_index)) continue;
    const int index = get_suspicion(first_index) > get_suspicion(second_index) ? first_index : second_index;
    const bool is_repeated =
        plan_.history.retry_count > 0 && count_earlier_cuts(first_index) > 0 && count_earlier_cuts(second_index) > 0;
    if (!candidates_.empty()) {
      record_former_host(index);
      plan_.replacements[view_.roster.node_numbers[index]] = candidates_.front();
      candidates_.pop_front();
    } else if (is_repeated && options_.should_restart_on_survivors) {
      record_former_host(index);
      plan_.vacant_numbers.insert(view_.roster.node_numbers[index]);
    }
  }
}

RestartPlan MemberAssignment::create_plan() const {
  RestartPlan plan = plan_;
  plan.spares.assign(candidates_.begin(), candidates_.end());
  for (const Member& spare : plan.spares) plan.history.silent_incarnations.erase(spare.incarnation);
  for (const auto& [number, member] : plan.replacements) plan.history.silent_incarnations.erase(member.incarnation);
  return plan;
}

std::optional<int> MemberAssignment::find_former_number(const Member& member) const {
  const auto entry = plan_.history.former_node_numbers.find(options_.get_original_slot(member.slot));
  return entry == plan_.history.former_node_numbers.end() ? std::nullopt : std::optional(entry->second);
}

bool MemberAssignment::may_have_more_files(const Member& member, int file_count) const {
  const auto entry = plan_.history.file_counts.find(member.incarnation);
  return find_former_number(member) && (entry == plan_.history.file_counts.end() || entry->second > file_count);
}

void MemberAssignment::replace_incomplete_node(int node_index, int file_count, bool needs_same_number) {
  const int number = view_.roster.node_numbers[node_index];
  if (plan_.vacant_numbers.contains(number)) return;
  // The standby that takes over from a lost node gives way only if it has no files.
  const bool is_replaced = plan_.replacements.contains(number);
  const Member node = is_replaced ? plan_.replacements[number] : view_.get_member(node_index);
  if (is_replaced && may_have_more_files(node, 0)) return;
  if (is_replaced) file_count = 0;
  const std::optional<Member> former_host = take_candidate([&](const Member& member) {
    return may_have_more_files(member, file_count) && (!needs_same_number || find_former_number(member) == number);
  });
  if (!former_host) return;
  plan_.replacements[number] = *former_host;
  plan_.history.former_node_numbers.emplace(options_.get_original_slot(node.slot), number);
  plan_.history.file_counts[node.incarnation] = file_count;
  candidates_.push_back(node);
}

std::optional<Member> MemberAssignment::take_candidate(const std::function<bool(const Member&)>& is_suitable) {
  const auto candidate = std::ranges::find_if(candidates_, is_suitable);
  if (candidate == candidates_.end()) return std::nullopt;
  const Member member = *candidate;
  candidates_.erase(candidate);
  return member;
}

void MemberAssignment::fill_vacancies(const std::set<int>& numbers,
                                      const std::function<bool(const Member&, int number)>& is_suitable) {
  for (const int number : std::set(numbers)) {
    if (!plan_.vacant_numbers.contains(number)) continue;
    const auto candidate = take_candidate([&](const Member& member) { return is_suitable(member, number); });
    if (!candidate) continue;
    plan_.replacements[number] = *candidate;
    plan_.vacant_numbers.erase(number);
  }
}

void MemberAssignment::record_former_host(int node_index) {
  const int slot = options_.get_original_slot(view_.get_member(node_index).slot);
  plan_.history.former_node_numbers[slot] = view_.roster.node_numbers[node_index];
}

}  // namespace libra::membership
