// Pairs slow hosts with spares, and estimates what their exchange would save.
#pragma once

#include <span>

#include "progress/host_speed_table.h"
#include "progress/progress_summary.h"

namespace libra {

struct SlowHost {
  int node_index = 0;
  double relative_speed = 0;  // 1 is that of the ordinary nodes
};

struct PlannedMove {
  SlowHost source;
  HostId spare = 0;
};

struct MeasuredNode {
  NodeShare load;
  HostEstimate host;
};

struct MeasuredSpare {
  HostId id = 0;
  HostEstimate host;
};

// Returns the moves for one pause of `pause_s`, or none unless they would save more than that. `nodes` has the busiest
// first. A node's load on a spare is its present one times the ratio of the speeds.
std::vector<PlannedMove> select_moves(const RecentLoads& loads, std::span<const MeasuredNode> nodes,
                                      std::vector<MeasuredSpare> spares, double pause_s);

}  // namespace libra
