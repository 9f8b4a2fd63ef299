// Chooses the hosts of a move, before any rank is frozen for it.
#pragma once

#include "membership/move_request.h"
#include "membership/requester_table.h"

namespace libra::membership {

// The spares that have not exited and the agents that ask for admission, with the fewest faults first.
std::vector<Member> list_standbys(const JobOptions& options, const View& view, const StopState& state,
                                  const RequesterTable& requesters);

// Sets the hosts, the logical nodes and the text. Sources that run no node are skipped. Throws Error with the reason if
// there can be no such move.
Move plan_move(const JobOptions& options, const View& view, const StopState& state, const RequesterTable& requesters,
               const MoveRequest& request, const MoveConditions& conditions);

}  // namespace libra::membership
