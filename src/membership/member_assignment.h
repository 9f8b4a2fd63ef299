// Chooses the hosts of the next attempt from those that are present.
//
// A lost node's number goes to a host that has had it, since that may have its files, and otherwise to the standby with
// the fewest faults. A node with repeated faults gives way to a better standby, or to the survivors; see HostHealth.
//
// Membership does not know which files a host has: storage tries them, and if they do not suffice, names the nodes that
// lack some, each with the number of files that it contributes. Storage reads a host's files under any node number, so
// each former host that is untried, or has contributed more, then replaces the node that contributes least. Every such
// exchange lowers the counts of the standbys, so the search ends.
#pragma once

#include <deque>
#include <functional>

#include "membership/host_assessment.h"

namespace libra::membership {

struct AssignmentRules {
  bool may_vacate_faulty_hosts = false;                  // otherwise a faulty host is better than none
  int max_node_count = std::numeric_limits<int>::max();  // further hosts stand by
  bool is_last_retry = false;              // so the host of a failed rank gives way to any host without a recent fault
  bool does_node_zero_hold_input = false;  // which another host may lack, so it gives way only at the last retry
  bool has_image = false;                  // so a host that cannot restore it counts as faulty
};

class MemberAssignment {
 public:
  // `lost_node_indices` are node indices. `candidates` stand by, or ask for admission.
  MemberAssignment(const JobOptions& options, const View& view, const RestartHistory& history,
                   const AssignmentRules& rules, const std::vector<int>& lost_node_indices,
                   std::deque<Member> candidates);

  // Whether no candidate was left for one of `lost_node_indices`.
  bool has_new_vacancy() const { return has_new_vacancy_; }
  // Whether a host is present for a vacant number, but is not used because of its faults.
  bool has_excluded_host() const;
  // `incomplete_nodes` is that of StopCause. Returns whether the plan has a host that may contribute files.
  bool recall_former_hosts(const std::map<int, int>& incomplete_nodes);

  // It has no placement yet. Its restart_text names the nodes that give way because of their faults.
  RestartPlan create_plan() const;

 private:
  const HostHealth& get_health(const Member& member) const { return health_.at(member.incarnation); }
  bool can_restore_node(const Member& member, int node_number) const;
  void fill_all_vacancies(const std::set<int>& lost_node_numbers);
  int count_nodes() const;
  void release_surplus_nodes();
  void replace_faulty_nodes();
  void replace_faulty_node(int node_index);
  std::optional<int> find_former_node_number(const Member& member) const;
  bool may_have_more_files(const Member& member, int file_count) const;
  void replace_incomplete_node(int node_index, int file_count, bool needs_same_number);
  std::optional<Member> take_candidate(const std::function<bool(const Member&)>& is_suitable);
  void fill_vacancies(const std::set<int>& numbers, const std::function<bool(const Member&, int number)>& is_suitable);
  void record_former_host(int node_index);

  const JobOptions& options_;
  const View& view_;
  AssignmentRules rules_;
  std::deque<Member> candidates_;               // best first
  std::map<std::uint64_t, HostHealth> health_;  // of the nodes and candidates, by incarnation
  std::vector<Member> new_spares_;              // the nodes that give way
  RestartPlan plan_;
  bool has_new_vacancy_ = false;
  bool has_vacated_node_ = false;
};

}  // namespace libra::membership
