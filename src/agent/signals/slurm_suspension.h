// Slurm suspends a job by stopping the processes that it tracks, and those need not include the agent of attached
// ranks. When a rank has stopped, this asks the controller whether the job is suspended.
#pragma once

#include <future>

#include "process/observer_timer.h"

namespace libra {

class SlurmSuspension {
 public:
  SlurmSuspension(EventLoop& loop, std::function<bool()> is_rank_stopped);

  // Also true while the controller has not answered.
  bool is_suspended() const { return is_suspended_; }

 private:
  void observe_rank();

  std::function<bool()> is_rank_stopped_;
  bool was_stopped_ = false;
  bool is_suspended_ = false;
  std::future<bool> query_;
  ObserverTimer timer_;
};

}  // namespace libra
