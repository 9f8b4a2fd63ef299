// The process that the user sees. It forwards signals and stdin to the agents, merges their output, prints the outcome
// of the job, and kills whatever a killed agent leaves behind. It takes no part in the job's decisions.
#pragma once

#include <map>

#include "launcher/agent_group.h"
#include "launcher/input_reader.h"
#include "launcher/lease_watchdog.h"
#include "process/signal_reader.h"

namespace libra {

class Launcher {
 public:
  // The process must have no other thread.
  Launcher(EventLoop& loop, const JobDescription& job, std::vector<AgentHandle> agents);

  // Forwards the output of a child that is not an agent, such as ssh, and reports its exit.
  void add_helper(pid_t pid, OutputDescriptors output, std::function<void(int wait_status)> on_exit);
  // Kills a helper and its descendants, the latter first so that they cannot react. Its `on_exit` does not run.
  void kill_helper(pid_t pid);
  void handle_relay_exit(int slot) { agents_.handle_relay_exit(slot); }
  void print_message(const std::string& text) { output_.print_message(text); }
  // Kills the agents and ends with `outcome`.
  void abort_job(const JobOutcome& outcome) { agents_.kill_agents(outcome); }
  // Returns the exit status of the job once its output is written, but never 0 if output is lost.
  // `on_job_end` runs before the helpers are killed.
  int run(std::function<void()> on_job_end = {});

 private:
  struct ReceivedSignal {
    TimePoint time;
    pid_t sender_pid = 0;
  };

  bool has_all_agents() const { return agents_.get_agent_count() == job_.get_slot_count(); }
  bool is_duplicate_signal(const SignalEvent& event);
  void handle_signal(int signal_number);
  void suspend_host();
  void forward_signal(int signal_number);
  void interrupt_job(int exit_status, const std::string& text);
  void send_interrupt();
  void wait_for_final_image();
  void reap_children();
  void handle_diagnostic(const Diagnostic& report);
  void handle_input_request(int agent_index, const InputRequest& request);
  void handle_output_sync(int agent_index, const OutputSyncMarker& marker);
  void start_output_sync();
  void handle_output_error(int descriptor, int error_number);
  void report_output_loss(const std::string& text, int descriptor = STDERR_FILENO);
  int get_exit_status() const { return outcome_->exit_status != 0 ? outcome_->exit_status : output_status_; }
  void handle_job_end(const JobOutcome& outcome);
  void finish_job();
  void flush_output(std::function<void()> on_flushed);
  void print_outcome();
  void handle_exit_timeout();

  EventLoop& loop_;
  const JobDescription& job_;
  SignalReader signal_reader_;
  StandardOutput output_;
  InputReader input_;
  AgentGroup agents_;
  std::deque<LeaseWatchdog> lease_watchdogs_;
  std::map<pid_t, std::function<void(int)>> helpers_;
  std::map<int, ReceivedSignal> received_signals_;  // the last one of each number
  std::uint64_t diagnostic_epoch_ = 0;
  std::uint64_t input_epoch_ = 0;
  int input_agent_index_ = 0;
  std::map<int, OutputSyncMarker> queued_markers_;  // by agent index; they share the next sync
  bool is_syncing_output_ = false;
  std::optional<JobOutcome> interrupt_;
  bool is_interrupt_repeated_ = false;
  std::optional<JobOutcome> outcome_;
  int output_status_ = 0;  // not 0 once output is lost
  std::function<void()> on_job_end_;
  Timer finish_timer_;
  Timer interrupt_timer_;
  Timer exit_timer_;
  Timer suspend_timer_;
};

}  // namespace libra
