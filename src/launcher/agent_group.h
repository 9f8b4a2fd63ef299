// The launcher's view of its agents: their control streams, their exits and their outcomes.
//
// The group ends when every agent has exited. Once the last attempt has an outcome, an agent that has been silent for
// the failure timeout is killed, so that a paused or lost node does not keep the launcher waiting. An agent that runs
// but has missed the end of the job is interrupted after the same timeout. A launcher that hears no remote agent gives
// up after the restart timeout.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "agent/launcher_protocol.h"
#include "launcher/agent_process.h"
#include "process/observer_timer.h"

namespace libra {

class AgentGroup {
 public:
  struct Handlers {
    std::function<void(const Diagnostic&)> on_diagnostic;
    std::function<void(int agent_index, const InputRequest&)> on_input_request;
    std::function<void(const OutputLoss&)> on_output_loss;
    std::function<void(int agent_index, const OutputSyncMarker&)> on_output_sync;
    std::function<void()> on_final_image;
    // Runs once.
    std::function<void(const JobOutcome&)> on_ended;
  };

  AgentGroup(EventLoop& loop, const JobDescription& job, Handlers handlers);

  void add_agent(AgentHandle handle);
  void send_message(int agent_index, const LauncherMessage& message);
  void broadcast_message(const LauncherMessage& message);
  // Reaches only the agents that are children of this process.
  void signal_agents(int signal_number) const;
  // Returns whether `pid` is an agent.
  bool handle_child_exit(pid_t pid, int wait_status);
  // The relay of a remote agent has provably exited.
  void handle_relay_exit(int agent_index) { agents_[agent_index].has_relay_exited = true; }
  // Kills the agents and ends the group. An outcome that an agent has reported takes precedence over `outcome`.
  void kill_agents(const JobOutcome& outcome);

  bool is_running_agent(pid_t pid) const;
  // Spares do not count, since a job starts without them.
  bool has_heard_all_agents() const;
  int get_agent_count() const { return static_cast<int>(agents_.size()); }

 private:
  struct AgentState {
    int slot;
    std::string host_name;
    pid_t pid;  // 0 once reaped
    std::optional<MessageStream> stream;
    bool has_sent_message = false;
    bool is_closed = false;
    bool has_relay_exited = false;
    bool has_pending_output = false;
    Duration silence{};
    std::uint64_t restart_epoch = 0;  // of the last restart in which it was a node
    std::optional<JobOutcome> outcome;
    std::string archive_error_text;

    // An agent closes its control stream before its last cleanup, in which it can stall or be paused.
    bool has_exited() const { return is_closed && pid == 0; }
  };

  void handle_message(int agent_index, const AgentMessage& message);
  void observe_agents(Duration observed_time);
  // Requires an outcome from some agent.
  void abandon_agent(AgentState& agent);
  void interrupt_late_agents(Duration observed_time);
  // Before the first restart, spares count too.
  bool is_in_last_attempt(const AgentState& agent) const { return agent.restart_epoch == last_restart_epoch_; }
  bool is_last_attempt_node(const AgentState& agent) const;
  bool is_job_over() const;
  void record_loss(const AgentState& agent, int exit_status, const std::string& reason);
  static void kill_agent(AgentState& agent);
  void check_for_end();
  void report_unwritten_output() const;
  JobOutcome describe_loss_of_all_agents(Duration timeout) const;
  JobOutcome add_resume_hint(JobOutcome outcome) const;
  std::optional<JobOutcome> select_outcome() const;
  JobOutcome add_archive_failure(JobOutcome outcome) const;

  EventLoop& loop_;
  const JobDescription& job_;
  Handlers handlers_;
  std::deque<AgentState> agents_;
  bool has_outcome_ = false;
  std::uint64_t last_restart_epoch_ = 0;
  Duration time_since_job_end_{};
  bool is_checkpoint_known_ = false;
  bool is_archived_ = false;
  bool has_job_started_ = false;

  std::optional<JobOutcome> fallback_outcome_;  // from kill_agents
  std::optional<JobOutcome> loss_outcome_;      // of the first agent that was lost since the last restart
  bool has_ended_ = false;
  ObserverTimer silence_timer_;
};

}  // namespace libra
