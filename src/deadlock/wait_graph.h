// Finds the ranks that nothing can release in an AND/OR wait-for graph.
//
// Ranks without a report run. Their release propagates through threshold nodes (one input for OR, all for AND), in time
// linear in the edges and logarithmic in the length of a range of ranks. Whatever stays blocked leads to a cycle or to
// a stopped rank.
#pragma once

#include <map>
#include <set>
#include <span>

#include "deadlock/wait_report.h"

namespace libra {

enum class WaitCriterion {
  kCertain,    // a rank is blocked only if every way to release it is
  kSuspected,  // a rank is blocked if it waits for any blocked rank
};

// Why a rank is blocked. The pointers refer to the reports.
struct BlockedWait {
  const WaitReport* report;
  const WaitEdge* edge;
  int next_rank;  // blocked or stopped
};

using BlockedWaits = std::map<int, BlockedWait>;

// `stopped_ranks` have received a deadlock error and never communicate again.
BlockedWaits find_blocked_waits(std::span<const WaitReport> reports, int rank_count, const std::set<int>& stopped_ranks,
                                WaitCriterion criterion);

struct WaitCycle {
  // Starts at its lowest rank. For ranks that wait for a stopped rank, it is that rank alone.
  std::vector<int> cycle;
  std::vector<int> ranks;  // all that are blocked by it, its own included
};

std::vector<WaitCycle> group_by_cycle(const BlockedWaits& waits);

}  // namespace libra
