// Decides from a coordinator's StatusTable which nodes have failed. O(members * overlay degree), and only if a link
// between two nodes has been silent for the failure timeout.
//
// A member is on the coordinator's side if it answers polls, or if an overlay neighbor that answers still hears it.
// The nodes outside that side are lost. If there is none, the silent links themselves are cut.
// A verdict waits, for a limited time, for members on this side that have yet to answer and may hear a lost one.
#pragma once

#include "membership/status_table.h"

namespace libra::membership {

std::optional<Verdict> diagnose_failure(const AgentRuntime& runtime, const View& view, const StatusTable& statuses,
                                        const std::set<int>& exited_members);

}  // namespace libra::membership
