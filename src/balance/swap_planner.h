// Selects the pairs of ranks that exchange their cores in one interval.
//
// Rotation: neighboring cores exchange their ranks, in pairs that alternate, so each rank visits all N cores of its
// NUMA node within N intervals (2N if N is odd) and gets their mean speed.
// Pull: a rank that has finished its phase was probably on a fast core, and gives it to one that still computes. That
// rank then stays there.
#pragma once

#include <set>
#include <span>
#include <vector>

namespace libra {

// A rank and the core that it has for itself.
struct RankPlacement {
  int local_index = 0;
  int core = 0;
  int numa_node = 0;
  bool is_computing = false;
};

// `second` computes, whereas `first` may wait.
struct CoreSwap {
  RankPlacement first;
  RankPlacement second;
};

class SwapPlanner {
 public:
  SwapPlanner(bool should_rotate, bool should_pull) : should_rotate_(should_rotate), should_pull_(should_pull) {}

  // Ranks that share a core are left to the kernel. A swap that was not executed needs no report.
  std::vector<CoreSwap> plan_swaps(std::vector<RankPlacement> ranks);

 private:
  void plan_pulls(std::span<const RankPlacement> ranks, std::vector<CoreSwap>& swaps);
  void plan_rotation(std::span<const RankPlacement> ranks, std::vector<CoreSwap>& swaps) const;

  bool should_rotate_;
  bool should_pull_;
  std::size_t round_number_ = 0;
  std::set<int> busy_cores_;  // whose ranks computed in the last round
  std::set<int> fast_cores_;  // on which a rank has finished the current phase
};

}  // namespace libra
