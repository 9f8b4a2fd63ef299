// Finds paused ranks, and tells them from those that are slow to exit. Between MPI_Init and MPI_Finalize a rank is
// alive while its heartbeat count advances; outside that range, while its process is not stopped. Only time during
// which the agent itself ran, and the node had a lease, counts as silence.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "agent/ranks/node_lease.h"
#include "agent/ranks/rank_exit.h"
#include "agent/ranks/rank_processes.h"
#include "process/observer_timer.h"

namespace libra {

int select_heartbeat_interval_ms(double failure_timeout_s);

class HeartbeatMonitor {
 public:
  // A rank is no longer watched once a handler has named it.
  struct Handlers {
    std::function<void(const std::vector<int>& local_indices, Duration silence)> on_silence;
    std::function<void(int local_index, const RankExit& rank_exit)> on_slow_exit;
  };

  // A zero `timeout` disables `on_silence`.
  HeartbeatMonitor(EventLoop& loop, const HostSegments& segments, const RankProcesses& processes,
                   const NodeLease& lease, Duration timeout, Handlers handlers);

  void add_rank(int local_index) { ranks_[local_index] = {}; }
  void remove_rank(int local_index) { ranks_.erase(local_index); }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

 private:
  struct Observation {
    std::uint64_t heartbeat_count = 0;
    Duration silence{};
    Duration time_without_heartbeat{};  // also where that is no silence
  };

  void observe_ranks(Duration observed_time);
  void observe_rank(int local_index, Observation& observation, Duration observed_time) const;
  std::optional<RankExit> find_slow_exit(int local_index, const Observation& observation) const;
  bool is_silence_counted() const { return !is_suspended_ && !processes_.is_job_suspended() && lease_.is_valid(); }
  Duration get_heartbeat_interval() const;
  void report_silent_ranks(Duration silence);

  const HostSegments& segments_;
  const RankProcesses& processes_;
  const NodeLease& lease_;
  Duration timeout_;
  Handlers handlers_;
  std::map<int, Observation> ranks_;
  bool is_suspended_ = false;
  ObserverTimer timer_;
};

}  // namespace libra
