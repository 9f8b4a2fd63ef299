#pragma once

#include "agent/monitoring/rank_sampler.h"

namespace libra {

struct LoadSample {
  bool is_busy = false;        // no core is idle
  bool has_long_wait = false;  // one has been idle since the previous sample
};

// Counts the cores that the ranks of this agent leave idle. Nodes that share a host share its cores in proportion to
// their ranks. Use it on the control thread.
class IdleCoreCounter {
 public:
  explicit IdleCoreCounter(const HostSegments& segments) : segments_(segments) {}

  // `interval` is the time since the last call of either function.
  int count_idle_cores(Duration interval);
  // Reads nothing from /proc, so a rank that sleeps outside MPI counts as busy.
  LoadSample estimate_load(Duration interval);

 private:
  int count_cores() const;
  int count_runnable_threads(int local_index, bool may_have_threads) const;

  const HostSegments& segments_;
  RankSampler sampler_{segments_};
  std::vector<RankSample> previous_samples_;  // of estimate_load()
};

}  // namespace libra
