// Runs the progress monitor of one attempt on the agent's control thread.
#pragma once

#include "agent/routing/host_segments.h"
#include "process/observer_timer.h"
#include "progress/progress_monitor.h"

namespace libra {

class ProgressService {
 public:
  ProgressService(EventLoop& loop, const HostSegments& segments, Duration timeout, ProgressMonitor::Handlers handlers);

  ProgressMonitor& get_monitor() { return monitor_; }

 private:
  RankSample sample_rank(int local_index) const;
  void sample_ranks(Duration interval);

  const HostSegments& segments_;
  ProgressMonitor monitor_;
  std::vector<RankSample> samples_;
  ObserverTimer timer_;
};

}  // namespace libra
