#include "membership/host_return.h"

#include <algorithm>

#include "membership/host_assessment.h"
#include "membership/move_planner.h"

namespace libra::membership {
namespace {

constexpr Duration kMinAttemptTime = std::chrono::seconds(30);
constexpr int kMaxDoublingCount = 16;

// The nodes alone must be a quorum, since silent spares go unnoticed. A host that gets rank 0 may lack its input.
bool is_restart_safe(const JobOptions& options, const View& view, const StopState& state) {
  const bool may_lose_input =
      options.can_hosts_rejoin && state.input.byte_count > 0 && view.roster.node_numbers.front() != 0;
  return 2 * view.get_node_count() > view.get_member_count() && !may_lose_input && !state.has_deadlock &&
         !state.has_succeeded;
}

}  // namespace

std::optional<Member> find_returning_host(const JobOptions& options, const View& view, const StopState& state,
                                          const RequesterTable& requesters, Duration attempt_time) {
  const HostAssessment assessment(options, view, view.history);
  for (const Member& standby : list_standbys(options, view, state, requesters)) {
    const int further_fault_count = std::max(assessment.assess_host(standby).suspicion_count - 1, 0);
    const int doubling_count =
        std::min(2 * further_fault_count + view.history.planned_restart_count, kMaxDoublingCount);
    if (attempt_time >= kMinAttemptTime * (1 << doubling_count)) return standby;
  }
  return std::nullopt;
}

std::optional<StopCause> plan_host_return(const JobOptions& options, const View& view,
                                          const CheckpointSummary& checkpoint, const StopState& state,
                                          const RequesterTable& requesters, Duration attempt_time) {
  if (view.get_node_count() >= checkpoint.get_max_host_count(options.placement.get_node_count()) ||
      checkpoint.step <= view.history.highest_step || !is_restart_safe(options, view, state))
    return std::nullopt;
  const std::optional<Member> standby = find_returning_host(options, view, state, requesters, attempt_time);
  if (!standby) return std::nullopt;
  return StopCause{.text = format_text("{} stands by, so it takes ranks from the other nodes after {}",
                                       standby->host_name, checkpoint.describe()),
                   .failure_kind = FailureKind::kPlanned};
}

}  // namespace libra::membership
