// Implements --slow-hosts. It outlives the attempts, on every agent: each measures its host's speed on request, and
// that of node 0 runs the policy.
#pragma once

#include <thread>

#include "agent/job_description.h"
#include "agent/monitoring/speed_notices.h"
#include "agent/moves/move_service.h"
#include "progress/slow_host_policy.h"

namespace libra {

class SlowHostService {
 public:
  struct Handlers {
    std::function<void(const Member& recipient, const SpeedNotice& notice)> send_notice;
    std::function<Member()> get_own_member;
    std::function<void(const std::string& text)> print_diagnostic;
    std::function<void(const char* event, const std::string& value)> record_event;
  };

  struct NodeHandlers {
    // Returns none unless all ranks run.
    std::function<std::vector<pid_t>()> list_rank_pids;
    std::function<void(SlowHostProfile host)> on_slow_host;
  };

  SlowHostService(EventLoop& loop, const JobDescription& job, MoveService& moves, Handlers handlers);

  void handle_notice(const SpeedNotice& notice);

  // The rest is for an attempt, from start_node() until end_node().
  void start_node(NodeHandlers handlers);
  void end_node() { node_.reset(); }
  // On node 0.
  void check_loads(const RecentLoads& loads);

 private:
  struct Refusal {
    std::string text;
    int restart_count = 0;  // at the request
    TimePoint warning_time;
  };

  void start_measurement(const SpeedRequest& request);
  void record_event(const char* event, const std::string& value) const;
  void adopt_roster(const Roster& roster);
  void request_speed(HostId host) const;
  void request_moves(std::vector<PlannedMove> moves);
  void report_refusal();
  SlowHostProfile describe_host(const SlowHost& host) const;

  EventLoop& loop_;
  const JobDescription& job_;
  MoveService& moves_;
  Handlers handlers_;
  std::optional<NodeHandlers> node_;
  SlowHostPolicy policy_;
  std::uint64_t policy_epoch_ = 0;
  std::map<HostId, int> node_indices_;
  int max_rank_count_ = 0;
  bool is_move_pending_ = false;
  std::optional<Refusal> pending_refusal_;
  std::string last_refusal_;
  std::atomic<bool> is_measuring_ = false;
  std::jthread measurement_thread_;
};

}  // namespace libra
