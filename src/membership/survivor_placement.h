// Places the ranks of lost nodes on the nodes that remain.
//
// Ranks stay in blocks, so a node takes ranks from its neighbors' end and passes as many on. Each rank goes to the
// nearest node that has room under the lowest load limit that suffices: 1.5 times a node's own ranks, then 2, and so
// on. That keeps both the step time and the number of shards that move low. Cost: O(lost ranks x nodes).
#pragma once

#include <map>
#include <optional>

#include "base/placement.h"

namespace libra::membership {

// `capacities` has, for each remaining node of `placement`, the number of ranks that fit its memory; a node always
// keeps its own. Returns the placement on those nodes, or nothing if the ranks do not fit.
std::optional<Placement> place_on_survivors(const Placement& placement, const std::map<int, int>& capacities);

}  // namespace libra::membership
