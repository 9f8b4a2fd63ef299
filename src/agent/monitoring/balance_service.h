// Balances the cores of one host among its ranks, for one attempt. It samples and plans on the agent's control thread.
//
// It only samples, at long intervals, unless the ranks compute for longer than those without an MPI call. It leaves the
// whole host alone if a rank is bound or computes in several threads. journal/core-balance.md has the measurements.
#pragma once

#include "agent/monitoring/mask_repair.h"
#include "agent/monitoring/rank_sampler.h"
#include "agent/ranks/rank_processes.h"
#include "balance/balance_settings.h"
#include "balance/core_rendezvous.h"
#include "balance/gain_estimator.h"
#include "balance/movable_process.h"
#include "balance/swap_planner.h"
#include "network/event_loop.h"

namespace libra {

class BalanceService {
 public:
  BalanceService(EventLoop& loop, const HostSegments& segments, const RankProcesses& processes,
                 BalanceSettings settings);

  void stop() { timer_.cancel(); }

 private:
  struct Rank {
    std::uint64_t activity_count = 0;
    bool is_computing = false;
    TimePoint phase_start_time;
    pid_t reported_pid = 0;
    pid_t pid = 0;
    std::optional<MovableProcess> process;
    MaskRepair mask_repair;
  };

  void handle_timer();
  NodeActivity record_samples(std::span<const RankSample> samples, Duration interval);
  bool check_movability(int local_index);
  std::vector<RankPlacement> list_placements(std::span<const RankSample> samples);
  void request_swap(const CoreSwap& swap);
  void move_rank(int local_index, pid_t pid, int core);
  void swap_cores(const CoreSwap& swap, pid_t first_pid, pid_t second_pid);

  const HostSegments& segments_;
  const RankProcesses& processes_;
  const BalanceSettings settings_;
  RankSampler sampler_;
  std::vector<Rank> ranks_;
  SwapPlanner planner_;
  GainEstimator estimator_;
  std::map<int, int> numa_nodes_;  // by core
  TimePoint sample_time_ = Clock::now();
  TimePoint active_end_time_;
  TimePoint next_check_time_;
  bool are_ranks_movable_ = false;
  Timer timer_;
  CoreRendezvous rendezvous_;  // last, because its threads use the other members
};

}  // namespace libra
