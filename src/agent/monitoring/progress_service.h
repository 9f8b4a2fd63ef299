// Runs the progress monitor of one attempt on the agent's control thread.
#pragma once

#include "agent/monitoring/rank_sampler.h"
#include "process/observer_timer.h"
#include "progress/progress_monitor.h"

namespace libra {

class ProgressService {
 public:
  ProgressService(EventLoop& loop, const HostSegments& segments, Duration timeout, ProgressMonitor::Handlers handlers);

  ProgressMonitor& get_monitor() { return monitor_; }

 private:
  void sample_ranks(Duration interval);

  const HostSegments& segments_;
  ProgressMonitor monitor_;
  RankSampler sampler_;
  ObserverTimer timer_;
};

}  // namespace libra
