// Chooses the hosts of the next attempt from those that are present.
//
// A lost node's number goes to a host that has had it, since that may have its files, and otherwise to any standby.
// Membership does not know which files a host has: storage tries them, and if they do not suffice, names the nodes that
// lack some, each with the number of files that it contributes. Storage reads a host's files under any node number, so
// each former host that is untried, or has contributed more, then replaces the node that contributes least. Every such
// exchange lowers the counts of the standbys, so the search ends.
#pragma once

#include <deque>
#include <functional>

#include "membership/agent_runtime.h"

namespace libra::membership {

class MemberAssignment {
 public:
  // `lost_nodes` are node indices. `candidates` stand by, or ask for admission.
  MemberAssignment(const JobOptions& options, const View& view, RestartHistory history,
                   const std::vector<int>& lost_nodes, std::deque<Member> candidates);

  // Whether no candidate was left for one of `lost_nodes`.
  bool has_new_vacancy() const { return has_new_vacancy_; }
  // `incomplete_nodes` is that of StopCause. Returns whether the plan has a host that may contribute files.
  bool recall_former_hosts(const std::map<int, int>& incomplete_nodes);
  // Replaces one end of each link. Without a candidate the same nodes try again, since the cut may have healed;
  // if it has not, the ranks of one end run on the others.
  void replace_cut_nodes(const std::set<std::pair<int, int>>& cut_links);

  // It has no placement yet.
  RestartPlan create_plan() const;

 private:
  std::optional<int> find_former_number(const Member& member) const;
  bool may_have_more_files(const Member& member, int file_count) const;
  void replace_incomplete_node(int node_index, int file_count, bool needs_same_number);
  std::optional<Member> take_candidate(const std::function<bool(const Member&)>& is_suitable);
  void fill_vacancies(const std::set<int>& numbers, const std::function<bool(const Member&, int number)>& is_suitable);
  void record_former_host(int node_index);

  const JobOptions& options_;
  const View& view_;
  std::deque<Member> candidates_;
  RestartPlan plan_;
  bool has_new_vacancy_ = false;
};

}  // namespace libra::membership
