#pragma once

#include <functional>
#include <map>

#include "base/clock.h"

namespace libra {

// What an agent knows about the job's signals across attempts. The maps have the last time of each signal number.
struct NodeSignalState {
  bool is_job_step = false;     // whose slurmstepd may signal the ranks itself
  bool is_terminating = false;  // a termination signal has reached this agent or its job
  // That signal may be the shutdown of this host alone, so the node must not report the end of its ranks.
  bool is_scope_undecided = false;
  // Takes a SIGUSR1 that would kill the ranks. Returns false if they must get it.
  std::function<bool()> try_stop_job;
  std::map<int, TimePoint> pending_signals;     // user signals for the ranks of the next start
  std::map<int, TimePoint> user_signal_times;   // forwarded to the ranks, or sent to this agent and probably to them
  std::map<int, TimePoint> slurm_signal_times;  // sent by slurmstepd to this agent, and so to every process of the step
};

}  // namespace libra
