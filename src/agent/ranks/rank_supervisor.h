// Starts the ranks of one node for one attempt, turns their exits and pauses into stop causes, and ends them.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "agent/job_description.h"
#include "agent/ranks/heartbeat_monitor.h"
#include "agent/ranks/rank_channel.h"
#include "agent/ranks/rank_processes.h"
#include "agent/signals/rank_signals.h"

namespace libra {

class RankSupervisor {
 public:
  // A handler may call any method, but must not destroy the supervisor.
  struct Handlers {
    std::function<void(StopCause)> on_cause;
    // A rank returned 0 before MPI_Init. That is a failure only if another rank of the job calls MPI_Init.
    std::function<void(StopCause)> on_early_exit;
    // Receives every service except kTermination.
    std::function<void(int local_index, ControlMessage)> on_message;
    // Runs once, when no rank runs and none will start.
    std::function<void(AttemptResult)> on_ended;
    // Ranks have crashed or paused by themselves. Unlike on_cause, it runs also after stop_ranks().
    std::function<void(const std::vector<int>& ranks)> on_crash;
    // This host has joined at a restart, and cannot start its first rank.
    std::function<void(const std::string& error)> on_unusable_host;
    std::function<void(RankStart&)> prepare_start = [](RankStart&) {};
    // Runs before the exit is judged.
    std::function<void(int local_index)> on_exit = [](int) {};
    // Takes the place of the starts for adopted ranks.
    std::function<void()> on_adopted;
  };

  // See moves/held_ranks.h.
  struct Connections {
    std::vector<ControlSocket> sockets;  // by local index
    NodeLease::RankLeases leases;
  };

  RankSupervisor(EventLoop& loop, const JobDescription& job, const Roster& roster, const HostSegments& segments,
                 RankProcesses& processes, Handlers handlers);
  ~RankSupervisor();

  // The ranks start once the node has a valid lease too, and the job is not suspended.
  void start_ranks();
  // The same for processes that run no program code by themselves, so the lease need not have started.
  void start_restorers();
  void renew_lease(const Lease& lease) { lease_.renew(lease); }
  // Ends the ranks when the current lease expires.
  void end_lease();
  // Valid before start_ranks() too.
  void stop_ranks(const StopCause& cause);
  // After stop_ranks(). It does not apply once all ranks have finalized, since the job may then still succeed.
  void limit_grace_period(Duration duration);
  // Ends the ranks before they can run any further, whatever the cause of the stop that follows.
  void discard_ranks();
  // Ends the attempt, but not the frozen ranks. Returns false unless all of them exist. The destructor, discard_ranks()
  // and the failure of any one kill them, unless release_ranks() has passed them on.
  bool hold_ranks();
  bool is_holding_ranks() const { return is_holding_; }
  // Why held ranks have been killed, if one of them has failed.
  const std::optional<StopCause>& get_held_rank_failure() const { return held_rank_failure_; }
  Connections release_ranks();
  // Call it before start_ranks(), and before the loop runs again after release_ranks().
  void adopt_ranks(Connections connections);
  // While a move may replace the processes, user signals wait for those that continue.
  void defer_user_signals(bool should_defer);
  // The ranks get `failure` as their error unless they have one, and add its ranks to the failed ones.
  void raise_failure(const StopCause& failure) const;
  // With `is_job_wide`, ranks that the signal stops do not count as paused.
  void send_signal(int signal_number, bool is_job_wide = false);
  bool is_signal_expected(int signal_number) const { return signals_.is_signal_expected(signal_number); }
  // Also wakes the rank. Does nothing if it has exited.
  void send_message(int local_index, const ControlMessage& message);

 private:
  enum class StartState : std::uint8_t { kNotRequested, kWaitingForLease, kInProgress, kOver };

  void continue_start();
  void start_next_rank();
  void handle_start(int local_index);
  void add_running_rank(int local_index, ControlSocket socket);
  void finish_adoption();
  void fail_held_ranks(StopCause cause);
  void handle_start_error(int local_index, const std::string& error);
  void cancel_start();
  void handle_message(int local_index, ControlMessage message);
  void handle_termination(int local_index, const TerminationNotice& notice);
  void handle_exit(int local_index, std::optional<int> wait_status);
  void finish_exit(int local_index, std::optional<int> wait_status);
  void handle_slow_exit(int local_index, const RankExit& rank_exit);
  void report_exit(int local_index, const RankExit& rank_exit);
  void handle_silence(const std::vector<int>& local_indices, Duration silence);
  bool is_own_crash(const RankExit& rank_exit) const;
  void report_failure(const StopCause& cause, bool is_crash);
  StopCause create_failure(const std::vector<int>& local_indices, int exit_status, const std::string& reason) const;
  bool have_all_ranks_finalized() const;
  bool is_result_complete() const;
  void kill_ranks_once_flushed();
  void kill_ranks();
  void check_for_end();
  void kill_ranks_once_drained();
  void end_attempt_once_inactive();

  EventLoop& loop_;
  const JobDescription& job_;
  const Roster& roster_;
  const HostSegments& segments_;
  RankProcesses& processes_;
  Handlers handlers_;
  NodeLease lease_;
  HeartbeatMonitor heartbeat_monitor_;
  std::vector<std::unique_ptr<RankChannel>> channels_;  // of the ranks that have started
  std::optional<ControlSocket> starting_socket_;        // the agent's end, for the next rank
  std::set<int> running_ranks_;
  std::set<int> silent_ranks_;      // those that are paused or slow to exit
  std::set<int> terminated_ranks_;  // those that sent a TerminationNotice
  AttemptResult result_;
  StartState start_state_ = StartState::kNotRequested;
  bool may_precede_lease_ = false;
  bool is_stopping_ = false;
  bool is_suspended_ = false;
  std::set<int> sent_signals_;
  bool was_stopped_before_finalize_ = false;
  Duration drain_time_{};
  std::optional<TimePoint> kill_deadline_;  // set once the ranks have been killed
  bool has_ended_ = false;
  bool is_holding_ = false;
  bool should_defer_user_signals_ = false;
  std::optional<StopCause> held_rank_failure_;
  std::optional<NodeLease::RankLeases> adopted_leases_;  // until the node has a valid lease
  RankSignals signals_;
  Timer start_timer_;
  Timer kill_timer_;
  Timer abort_timer_;
  Timer drain_timer_;
  Timer end_timer_;
};

}  // namespace libra
