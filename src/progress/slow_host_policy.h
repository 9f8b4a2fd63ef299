// Decides which hosts are slow, and which nodes should continue on which spares. It runs on node 0, and does no I/O.
//
// A node that the job waits for may have a slow host or more work. So when the loads differ, the policy has the busiest
// nodes, a few ordinary ones and the spares measure their speed, in rounds. A node's load on a spare is its present one
// times the ratio of the speeds. Nodes move if the time that this saves, for as long as their hosts can be expected to
// stay slow, exceeds the pause. A round costs O(1) messages, whatever the size of the job.
// journal/slow-hosts.md has the replays from which the constants come.
#pragma once

#include <random>
#include <set>

#include "progress/host_speed.h"
#include "progress/progress_summary.h"

namespace libra {

using HostId = std::uint64_t;

struct SlowHost {
  int node_index = 0;
  double relative_speed = 0;  // 1 is that of the ordinary nodes
};

struct PlannedMove {
  SlowHost source;
  HostId spare = 0;
};

struct SlowHostActions {
  std::vector<HostId> hosts_to_measure;  // each answers through record_speed
  std::vector<SlowHost> hosts_to_name;
  std::vector<PlannedMove> moves;  // in one pause; record_move must follow
};

class SlowHostPolicy {
 public:
  // Starts an attempt. `nodes` is by node index.
  void set_nodes(std::vector<HostId> nodes);
  // Call it about once a second. No node moves unless it has `spares`.
  SlowHostActions check_loads(const RecentLoads& loads, std::span<const HostId> spares, TimePoint now);
  void record_speed(HostId host, const HostSpeed& speed);
  void record_pause(double pause_s);
  void record_refusal(TimePoint now);

 private:
  struct Estimate {
    double relative_speed = 1;
    double weight = 0;  // of the measurements, which fades with their age
    TimePoint time;
    std::optional<TimePoint> slow_start_time;
    std::uint64_t hardware_id = 0;
  };

  struct Round {
    TimePoint end_time;
    std::vector<HostId> references;
    std::map<HostId, HostSpeed> speeds;
  };

  std::vector<NodeShare> list_suspects(const RecentLoads& loads) const;
  std::vector<HostId> start_round(std::span<const NodeShare> suspects, std::span<const HostId> spares, TimePoint now);
  bool try_update_estimates(const Round& round, TimePoint now);
  const Estimate* find_estimate(HostId host, TimePoint now) const;
  SlowHostActions evaluate_round(const RecentLoads& loads, std::vector<NodeShare> suspects,
                                 std::span<const HostId> spares, TimePoint now);
  std::vector<PlannedMove> plan_moves(const RecentLoads& loads, std::span<const NodeShare> slow_nodes,
                                      std::span<const HostId> spares, TimePoint now) const;

  std::vector<HostId> nodes_;
  std::map<HostId, Estimate> estimates_;
  std::set<HostId> named_hosts_;
  std::optional<Round> round_;
  std::minstd_rand random_;
  TimePoint next_round_time_;
  Duration round_delay_{};
  bool needs_spare_speeds_ = false;
  std::optional<double> pause_s_;
  TimePoint next_move_time_;
  Duration refusal_delay_{};
};

}  // namespace libra
