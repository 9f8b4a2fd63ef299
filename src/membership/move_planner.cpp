#include "membership/move_planner.h"

#include <algorithm>

#include "membership/host_assessment.h"
#include "membership/logical_placement.h"
#include "membership/report.h"

namespace libra::membership {
namespace {

class MovePlanner {
 public:
  MovePlanner(const JobOptions& options, const View& view, const MoveConditions& conditions,
              const std::vector<Member>& standbys)
      : options_(options), view_(view), conditions_(conditions) {
    const HostAssessment assessment(options, view, view.history);
    for (const Member& standby : standbys) {
      if (const auto objection = conditions.objections.find(standby.incarnation);
          objection != conditions.objections.end()) {
        note_exclusion(standby, objection->second);
      } else if (!conditions.responsive_incarnations.contains(standby.incarnation)) {
        note_exclusion(standby, "it does not answer");
      } else if (!assessment.assess_host(standby).is_usable_as_replacement()) {
        note_exclusion(standby, "it has failed repeatedly");
      } else {
        candidates_.push_back(standby);
      }
    }
    for (int number = 0; number < options.placement.get_node_count(); ++number) {
      if (!std::ranges::binary_search(view.roster.node_numbers, number))
        move_.change.vacant_node_numbers.insert(number);
    }
    move_.change.placement = omit_initial_placement(view.roster.placement);
    move_.reversal = move_.change;
    move_.logical_nodes = omit_initial_placement(conditions.logical_nodes);
  }

  Move create_move(const MoveRequest& request) {
    for (const HostMove& host : request.hosts) std::erase(candidates_, host.source);
    for (const bool has_destination : {true, false}) {
      for (const HostMove& host : request.hosts) {
        if (host.destination.has_value() == has_destination) vacate_host(host, request.is_drain);
      }
    }
    if (request.hosts.empty()) fill_vacancies();
    if (move_.text.empty()) throw_error(ErrorClass::kOther, "no node has a host to move to{}", exclusion_text_);
    if (move_.change.vacant_node_numbers != move_.reversal.vacant_node_numbers) place_nodes();
    if (!request.reason.empty()) move_.text = format_text("{} ({})", move_.text, request.reason);
    return move_;
  }

 private:
  std::optional<Placement> omit_initial_placement(const Placement& placement) const {
    return placement == options_.placement ? std::nullopt : std::optional(placement);
  }

  void note_exclusion(const Member& standby, const std::string& reason) {
    if (exclusion_text_.empty())
      exclusion_text_ = format_text("; the spare {} is unusable: {}", standby.host_name, reason);
  }

  void append_text(const std::string& text) { move_.text += (move_.text.empty() ? "" : ", ") + text; }

  void vacate_host(const HostMove& host, bool is_drain) {
    if (is_drain) move_.drained_incarnations.insert(host.source.incarnation);
    const std::optional<int> index = view_.find_member(&Member::incarnation, host.source.incarnation);
    if (!index || !view_.is_node(*index)) return;
    const int number = view_.roster.node_numbers[*index];
    if (!move_.reversal.replacements.emplace(number, view_.get_member(*index)).second) return;
    const auto candidate = std::ranges::find_if(candidates_, [&](const Member& member) {
      return !host.destination || member.incarnation == host.destination->incarnation;
    });
    if (candidate != candidates_.end()) {
      append_text(format_text("node {} moves from {} to {}", number, host.source.host_name, candidate->host_name));
      move_.change.replacements[number] = *candidate;
      candidates_.erase(candidate);
    } else if (is_drain && options_.should_restart_on_survivors) {
      append_text(format_text("node {} moves from {} to the remaining hosts", number, host.source.host_name));
      move_.change.vacant_node_numbers.insert(number);
    } else {
      throw_error(ErrorClass::kOther, "no spare is left for node {}{}{}", number,
                  is_drain ? ", and the job has --restart-on-survivors=no" : "", exclusion_text_);
    }
  }

  void fill_vacancies() {
    int host_count = view_.get_node_count();
    for (const int number : move_.reversal.vacant_node_numbers) {
      if (candidates_.empty() || host_count++ >= conditions_.logical_nodes.get_node_count()) return;
      append_text(format_text("node {} moves to {}", number, candidates_.front().host_name));
      move_.change.replacements[number] = candidates_.front();
      move_.change.vacant_node_numbers.erase(number);
      candidates_.erase(candidates_.begin());
    }
  }

  // Each destination checks its own memory when it is offered the images.
  void place_nodes() {
    std::map<int, int> capacities;
    for (int number = 0; number < options_.placement.get_node_count(); ++number) {
      if (!move_.change.vacant_node_numbers.contains(number)) capacities[number] = options_.max_local_rank_count;
    }
    if (capacities.empty()) throw_error(ErrorClass::kOther, "no host would remain{}", exclusion_text_);
    const std::optional<Placement> placement =
        place_logical_nodes(conditions_.logical_nodes, options_.placement.get_node_count(), capacities);
    if (!placement) throw_error(ErrorClass::kOther, "the remaining hosts lack the file descriptors for all ranks");
    move_.change.placement = omit_initial_placement(*placement);
  }

  const JobOptions& options_;
  const View& view_;
  const MoveConditions& conditions_;
  std::vector<Member> candidates_;  // best first
  std::string exclusion_text_;      // about the first standby that is none of them
  Move move_;
};

// The ranks end before the vote, so it must be certain to succeed unless a further host fails.
void check_quorum(const View& view, const StopState& state, const MoveConditions& conditions) {
  int voter_count = view.get_node_count();
  for (const Member& spare : view.spares) voter_count += conditions.responsive_incarnations.contains(spare.incarnation);
  if (2 * voter_count + (state.exited_members.empty() ? 0 : 1) <= view.get_member_count())
    throw_error(ErrorClass::kOther, "only {} of {} agents can vote", voter_count, view.get_member_count());
}

}  // namespace

std::vector<Member> list_standbys(const JobOptions& options, const View& view, const StopState& state,
                                  const RequesterTable& requesters) {
  std::vector<Member> standbys;
  for (int index = view.get_node_count(); index < view.get_member_count(); ++index) {
    if (!state.exited_members.contains(index)) standbys.push_back(view.get_member(index));
  }
  for (const auto& [slot, requester] : requesters.get_requesters()) {
    if (view.history.drained_incarnations.contains(requester.member.incarnation)) continue;
    const std::optional<int> holder_index = view.find_member(&Member::slot, slot);
    if (!holder_index || state.exited_members.contains(*holder_index)) standbys.push_back(requester.member);
  }
  const HostAssessment assessment(options, view, view.history);
  std::ranges::stable_sort(standbys, {},
                           [&](const Member& member) { return assessment.assess_host(member).get_score(); });
  return standbys;
}

Move plan_move(const JobOptions& options, const View& view, const StopState& state, const RequesterTable& requesters,
               const MoveRequest& request, const MoveConditions& conditions) {
  if (options.max_restarts == 0) throw_error(ErrorClass::kOther, "the job has --max-restarts 0");
  if (state.cause || state.has_deadlock || state.has_succeeded)
    throw_error(ErrorClass::kOther, "the job is ending or restarting");
  check_quorum(view, state, conditions);
  return MovePlanner(options, view, conditions, list_standbys(options, view, state, requesters)).create_move(request);
}

}  // namespace libra::membership
