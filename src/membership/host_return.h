// Decides when a job that runs on its survivors restarts to give a standby the ranks of a vacant node number.
//
// It does so at a new checkpoint, so that little is computed twice, and only once the survivors have run for about as
// long as a restart takes. Each further fault of the standby quadruples that time, and each such restart that did
// not last doubles it.
#pragma once

#include "membership/requester_table.h"

namespace libra::membership {

// A move loses nothing, so it may come this many times sooner. The restart remains for a job that cannot move.
inline constexpr int kMoveAdvanceFactor = 6;

// Returns a standby whose time has come.
std::optional<Member> find_returning_host(const JobOptions& options, const View& view, const StopState& state,
                                          const RequesterTable& requesters, Duration attempt_time);

// `checkpoint` has just been confirmed, and `state` is from before that. `attempt_time` is the age of `view`.
std::optional<StopCause> plan_host_return(const JobOptions& options, const View& view,
                                          const CheckpointSummary& checkpoint, const StopState& state,
                                          const RequesterTable& requesters, Duration attempt_time);

}  // namespace libra::membership
