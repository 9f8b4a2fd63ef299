#pragma once

#include "agent/monitoring/rank_sampler.h"

namespace libra {

// Counts the cores that the ranks of this agent leave idle. Nodes that share a host share its cores in proportion to
// their ranks. Use it on the control thread.
class IdleCoreCounter {
 public:
  explicit IdleCoreCounter(const HostSegments& segments) : segments_(segments) {}

  // `interval` is the time since the last call of either function.
  int count_idle_cores(Duration interval);
  // Reads nothing from /proc, so a rank that sleeps outside MPI counts as busy.
  bool estimate_is_busy(Duration interval);

 private:
  int count_cores() const;
  int count_runnable_threads(int local_index, bool may_have_threads) const;

  const HostSegments& segments_;
  RankSampler sampler_{segments_};
};

}  // namespace libra
