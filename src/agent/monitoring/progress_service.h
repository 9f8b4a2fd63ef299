// Runs the progress monitor of one attempt on the agent's control thread, and feeds the SlowHostService.
#pragma once

#include "agent/monitoring/rank_sampler.h"
#include "agent/monitoring/slow_host_service.h"
#include "agent/ranks/rank_processes.h"
#include "process/observer_timer.h"
#include "progress/progress_monitor.h"

namespace libra {

class ProgressService {
 public:
  struct Dependencies {
    EventLoop& loop;
    const JobDescription& job;
    const HostSegments& segments;
    const RankProcesses& processes;
    SlowHostService& slow_hosts;
    std::function<void(SlowHostProfile host)> on_slow_host;
  };

  ProgressService(const Dependencies& dependencies, ProgressMonitor::Handlers handlers);
  ~ProgressService() { stop(); }

  ProgressMonitor& get_monitor() { return monitor_; }
  // The ranks have ended. A host that has lost its node keeps its attempt.
  void stop();

 private:
  void sample_ranks(Duration interval);
  std::vector<pid_t> list_rank_pids() const;

  const HostSegments& segments_;
  const RankProcesses& processes_;
  SlowHostService& slow_hosts_;
  ProgressMonitor monitor_;
  RankSampler sampler_;
  bool is_stopped_ = false;
  ObserverTimer timer_;
};

}  // namespace libra
