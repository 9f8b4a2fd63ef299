// Places the logical nodes of an image checkpoint on hosts. A node's ranks share its segment, so a host runs whole
// nodes.
#pragma once

#include <map>
#include <optional>

#include "base/placement.h"

namespace libra::membership {

// Whether each host has whole nodes.
bool are_nodes_whole(const Placement& nodes, const Placement& hosts);

// `capacities` has the number of ranks that fit each present one of the job's `host_count` hosts; there are no more of
// them than `nodes`. Returns the placement of the ranks on those hosts, or nothing if the nodes do not fit.
std::optional<Placement> place_logical_nodes(const Placement& nodes, int host_count,
                                             const std::map<int, int>& capacities);

}  // namespace libra::membership
