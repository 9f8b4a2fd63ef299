// Decides which hosts are slow, and which nodes should continue on which spares. It runs on node 0, and does no I/O.
//
// A node that the job waits for may have a slow host or more work. So when the loads differ, the policy has the busiest
// nodes, a few ordinary ones and the spares measure their speed, in rounds. Nodes move if the time that this saves, for
// as long as their hosts can be expected to stay slow, exceeds the pause. A round costs O(1) messages, whatever the
// size of the job. journal/slow-hosts.md has the replays from which the constants come.
#pragma once

#include <random>
#include <set>

#include "progress/move_selection.h"
#include "progress/slow_host_warnings.h"

namespace libra {

struct SlowHostActions {
  std::vector<HostId> hosts_to_measure;  // each answers through record_speed
  std::vector<SlowHost> hosts_to_name;
  std::vector<PlannedMove> moves;  // in one pause; record_pause or record_refusal must follow
};

class SlowHostPolicy {
 public:
  // Starts an attempt. `nodes` is by node index.
  void set_nodes(std::vector<HostId> nodes);
  // Call it about once a second. No node moves unless it has `spares`.
  SlowHostActions check_loads(const RecentLoads& loads, std::span<const HostId> spares, TimePoint now);
  // A speed of 0 means that the host could not measure.
  void record_speed(HostId host, const HostSpeed& speed);
  void record_pause(double pause_s);
  void record_refusal(TimePoint now);

 private:
  struct Round {
    TimePoint start_time;
    std::vector<HostId> references;
    std::set<HostId> pending_hosts;
    std::map<HostId, HostSpeed> speeds;
  };

  // The last move of a node.
  struct PastMove {
    HostId spare = 0;
    TimePoint time;
    Duration delay{};  // until the next one, if this one is futile
  };

  std::vector<NodeShare> list_suspects(const RecentLoads& loads) const;
  std::vector<HostId> start_round(std::span<const NodeShare> suspects, std::span<const HostId> spares, TimePoint now);
  bool try_finish_round(TimePoint now);
  SlowHostActions evaluate_round(const RecentLoads& loads, std::span<const NodeShare> suspects,
                                 std::span<const HostId> spares, TimePoint now);
  const PastMove* find_futile_move(const MeasuredNode& node) const;
  TimePoint find_end_of_delay(const MeasuredNode& node) const;
  double get_pause_s() const;
  std::vector<PlannedMove> plan_moves(const RecentLoads& loads, std::span<const MeasuredNode> nodes,
                                      std::span<const HostId> spares, TimePoint now);

  std::vector<HostId> nodes_;
  HostSpeedTable speeds_;
  SlowHostWarnings warnings_;
  std::map<int, PastMove> past_moves_;  // by node index
  std::optional<Round> round_;
  std::minstd_rand random_;
  TimePoint next_round_time_;
  Duration round_delay_{};
  bool needs_spare_speeds_ = false;
  std::optional<double> pause_s_;
  double slowest_source_speed_ = 1;  // in the pending move
  TimePoint next_move_time_;
  Duration refusal_delay_{};
};

}  // namespace libra
