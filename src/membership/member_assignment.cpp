#include "membership/member_assignment.h"

#include <algorithm>

#include "membership/report.h"

namespace libra::membership {

MemberAssignment::MemberAssignment(const JobOptions& options, const View& view, const RestartHistory& history,
                                   const AssignmentRules& rules, const std::vector<int>& lost_node_indices,
                                   std::deque<Member> candidates)
    : options_(options), view_(view), rules_(rules), candidates_(std::move(candidates)), plan_{.history = history} {
  const HostAssessment assessment(options, view, history);
  for (const Member& member : view.roster.nodes) health_[member.incarnation] = assessment.assess_host(member);
  for (const Member& member : candidates_) health_[member.incarnation] = assessment.assess_host(member);
  std::ranges::stable_sort(candidates_, {}, [this](const Member& member) {
    return std::pair(!get_health(member).is_usable_as_replacement(), get_health(member).get_score());
  });
  for (int number = 0; number < options.placement.get_node_count(); ++number) {
    if (!std::ranges::binary_search(view.roster.node_numbers, number)) plan_.hosts.vacant_node_numbers.insert(number);
  }
  std::set<int> lost_node_numbers;
  for (const int index : lost_node_indices) {
    record_former_host(index);
    lost_node_numbers.insert(view.roster.node_numbers[index]);
  }
  plan_.hosts.vacant_node_numbers.insert(lost_node_numbers.begin(), lost_node_numbers.end());
  fill_all_vacancies(lost_node_numbers);
  release_surplus_nodes();
  has_new_vacancy_ =
      count_nodes() < rules_.max_node_count && std::ranges::any_of(lost_node_numbers, [this](int number) {
        return plan_.hosts.vacant_node_numbers.contains(number);
      });
  replace_faulty_nodes();
}

bool MemberAssignment::has_excluded_host() const {
  return has_vacated_node_ ||
         (rules_.may_vacate_faulty_hosts && !plan_.hosts.vacant_node_numbers.empty() && !candidates_.empty());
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
  return std::ranges::any_of(plan_.hosts.replacements,
                             [this](const auto& entry) { return may_have_more_files(entry.second, 0); });
}

RestartPlan MemberAssignment::create_plan() const {
  RestartPlan plan = plan_;
  plan.spares.assign(candidates_.begin(), candidates_.end());
  plan.spares.insert(plan.spares.end(), new_spares_.begin(), new_spares_.end());
  for (const Member& spare : plan.spares) plan.history.silent_incarnations.erase(spare.incarnation);
  for (const auto& [number, member] : plan.hosts.replacements)
    plan.history.silent_incarnations.erase(member.incarnation);
  return plan;
}

// The ranks of a vacant number may run on any node.
bool MemberAssignment::can_restore_node(const Member& member, int node_number) const {
  const auto can_replace = [&](const Member& node) {
    return member.fingerprint.can_restore_images_of(node.fingerprint);
  };
  if (!rules_.has_image) return true;
  const std::vector<int>& numbers = view_.roster.node_numbers;
  const auto number = std::ranges::find(numbers, node_number);
  return number != numbers.end() ? can_replace(view_.roster.nodes[number - numbers.begin()])
                                 : std::ranges::all_of(view_.roster.nodes, can_replace);
}

void MemberAssignment::fill_all_vacancies(const std::set<int>& lost_node_numbers) {
  const std::set<int> numbers = plan_.hosts.vacant_node_numbers;
  const auto is_usable = [this](const Member& member, int number) {
    return can_restore_node(member, number) &&
           (!rules_.may_vacate_faulty_hosts || get_health(member).is_usable_as_replacement());
  };
  fill_vacancies(numbers, [&](const Member& member, int number) {
    const int fault_count = get_health(member).fault_count;
    return find_former_node_number(member) == number && is_usable(member, number) &&
           (fault_count < kRepeatedFaultCount || fault_count <= get_health(candidates_.front()).fault_count);
  });
  fill_vacancies(lost_node_numbers, is_usable);
  fill_vacancies(numbers, is_usable);
  // The image may be from an older processor than the lost host had, and a refusal names the cause.
  if (!rules_.may_vacate_faulty_hosts) fill_vacancies(lost_node_numbers, [](const Member&, int) { return true; });
}

int MemberAssignment::count_nodes() const {
  return options_.placement.get_node_count() - static_cast<int>(plan_.hosts.vacant_node_numbers.size());
}

// No vacancy has been filled if there is a surplus.
void MemberAssignment::release_surplus_nodes() {
  for (int index = view_.get_node_count() - 1; count_nodes() > rules_.max_node_count; --index) {
    if (!plan_.hosts.vacant_node_numbers.insert(view_.roster.node_numbers[index]).second) continue;
    record_former_host(index);
    new_spares_.push_back(view_.get_member(index));
  }
}

// The worst node gets the best candidate.
void MemberAssignment::replace_faulty_nodes() {
  std::multimap<std::pair<bool, int>, int, std::greater<>> node_indices;
  for (int index = 0; index < view_.get_node_count(); ++index) {
    const int number = view_.roster.node_numbers[index];
    if (plan_.hosts.replacements.contains(number) || plan_.hosts.vacant_node_numbers.contains(number)) continue;
    if (number == 0 && rules_.does_node_zero_hold_input && !rules_.is_last_retry) continue;
    const HostHealth& health = get_health(view_.get_member(index));
    if (health.last_fault_kind || health.has_last_rank_failure)
      node_indices.emplace(std::pair(health.is_faulty(), health.fault_count), index);
  }
  for (const auto& [severity, index] : node_indices) replace_faulty_node(index);
}

// One cut suffices for a replacement, since another try costs a failure timeout.
void MemberAssignment::replace_faulty_node(int node_index) {
  const Member& node = view_.get_member(node_index);
  const HostHealth& health = get_health(node);
  const bool is_cut = health.last_fault_kind == FaultKind::kCutLink;
  const bool is_suspect = health.last_fault_kind && (is_cut || health.fault_count >= kRepeatedFaultCount);
  const bool is_faulty = health.last_fault_kind && health.is_faulty();
  const std::optional<Member> replacement = take_candidate([&](const Member& member) {
    const HostHealth& other = get_health(member);
    if (!other.is_usable_as_replacement() || !can_restore_node(member, view_.roster.node_numbers[node_index]))
      return false;
    return is_faulty || (is_suspect && other.fault_count < health.fault_count) ||
           (rules_.is_last_retry && health.has_last_rank_failure && other.incident_count == 0);
  });
  // A rank that has failed on its host and on a spare has not been tried on the survivors.
  const bool is_last_chance = rules_.is_last_retry && !health.last_fault_kind &&
                              plan_.hosts.vacant_node_numbers.empty() &&
                              view_.get_node_count() == options_.placement.get_node_count() && !candidates_.empty();
  const int number = view_.roster.node_numbers[node_index];
  if (replacement) {
    plan_.hosts.replacements[number] = *replacement;
  } else if ((is_faulty || is_last_chance) && rules_.may_vacate_faulty_hosts) {
    plan_.hosts.vacant_node_numbers.insert(number);
    has_vacated_node_ = true;
  } else {
    return;
  }
  record_former_host(node_index);
  append_line(plan_.restart_text, describe_host_replacement(number, node, health.suspicion_count, replacement));
  // As a member behind a cut, it would raise the quorum and cast no vote.
  if (is_cut) {
    plan_.history.silent_incarnations.insert(node.incarnation);
  } else {
    new_spares_.push_back(node);
  }
}

std::optional<int> MemberAssignment::find_former_node_number(const Member& member) const {
  return plan_.history.find_former_node_number(options_.get_original_slot(member.slot));
}

bool MemberAssignment::may_have_more_files(const Member& member, int file_count) const {
  const auto entry = plan_.history.file_counts.find(member.incarnation);
  return find_former_node_number(member) && (entry == plan_.history.file_counts.end() || entry->second > file_count);
}

void MemberAssignment::replace_incomplete_node(int node_index, int file_count, bool needs_same_number) {
  const int number = view_.roster.node_numbers[node_index];
  if (plan_.hosts.vacant_node_numbers.contains(number)) return;
  // The standby that takes over from a lost node gives way only if it has no files.
  const bool is_replaced = plan_.hosts.replacements.contains(number);
  const Member node = is_replaced ? plan_.hosts.replacements[number] : view_.get_member(node_index);
  if (is_replaced && may_have_more_files(node, 0)) return;
  if (is_replaced) file_count = 0;
  const std::optional<Member> former_host = take_candidate([&](const Member& member) {
    return may_have_more_files(member, file_count) && (!needs_same_number || find_former_node_number(member) == number);
  });
  if (!former_host) return;
  plan_.hosts.replacements[number] = *former_host;
  if (!find_former_node_number(node))
    plan_.history.hosts[options_.get_original_slot(node.slot)].former_node_number = number;
  plan_.history.file_counts[node.incarnation] = file_count;
  candidates_.push_back(node);
}

std::optional<Member> MemberAssignment::take_candidate(const std::function<bool(const Member&)>& is_suitable) {
  const auto candidate = std::ranges::find_if(candidates_, is_suitable);
  if (candidate == candidates_.end()) return std::nullopt;
  Member member = std::move(*candidate);
  candidates_.erase(candidate);
  return member;
}

void MemberAssignment::fill_vacancies(const std::set<int>& numbers,
                                      const std::function<bool(const Member&, int number)>& is_suitable) {
  for (const int number : std::set(numbers)) {
    if (!plan_.hosts.vacant_node_numbers.contains(number) || count_nodes() >= rules_.max_node_count) continue;
    const auto candidate = take_candidate([&](const Member& member) { return is_suitable(member, number); });
    if (!candidate) continue;
    plan_.hosts.replacements[number] = *candidate;
    plan_.hosts.vacant_node_numbers.erase(number);
  }
}

void MemberAssignment::record_former_host(int node_index) {
  const int slot = options_.get_original_slot(view_.get_member(node_index).slot);
  plan_.history.hosts[slot].former_node_number = view_.roster.node_numbers[node_index];
}

}  // namespace libra::membership
