// Finds paused ranks. Between MPI_Init and MPI_Finalize a rank is alive while its heartbeat count advances; outside
// that range, while its process is not stopped. Only time during which the agent itself ran, and the
// node had a lease, counts as silence.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "agent/node_lease.h"
#include "agent/rank_processes.h"
#include "process/observer_timer.h"

namespace libra {

int select_heartbeat_interval_ms(double failure_timeout_s);

class HeartbeatMonitor {
 public:
  using SilenceHandler = std::function<void(const std::vector<int>& local_indices, Duration silence)>;

  // A zero `timeout` disables the monitor. A rank is no longer watched once `on_silence` has named it.
  HeartbeatMonitor(EventLoop& loop, const NodeSegment& segment, const RankProcesses& processes, const NodeLease& lease,
                   Duration timeout, SilenceHandler on_silence);

  void add_rank(int local_index) { ranks_[local_index] = {}; }
  void remove_rank(int local_index) { ranks_.erase(local_index); }
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

 private:
  struct Observation {
    std::uint64_t heartbeat_count = 0;
    Duration silence{};
  };

  void observe_ranks(Duration observed_time);
  bool observe_activity(int local_index, Observation& observation) const;
  void report_silent_ranks(Duration silence);

  const NodeSegment& segment_;
  const RankProcesses& processes_;
  const NodeLease& lease_;
  Duration timeout_;
  SilenceHandler on_silence_;
  std::map<int, Observation> ranks_;
  bool is_suspended_ = false;
  std::optional<ObserverTimer> timer_;
};

}  // namespace libra
