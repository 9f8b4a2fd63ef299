// Decides whether a termination signal that reaches an agent is meant for the job or for this host alone.
//
// It is meant for the job if Slurm has sent it, if a launcher of all nodes has got it too, or if every witness reports
// it within kMaxSignalSkew. The witnesses are a few nodes, spread over the job so that no rack holds all. Otherwise the
// host is shutting down, and the agent ends by that signal, which is the loss of its node. After SIGTERM it first tries
// to move its nodes away.
#pragma once

#include <map>

#include "agent/job_description.h"
#include "agent/signals/node_signal_state.h"
#include "membership/job.h"
#include "process/job_signals.h"

namespace libra {

struct SignalReport {
  int witness_slot = 0;  // all spares share one value, so they count as one witness
  int signal_number = 0;

  LIBRA_FIELDS(witness_slot, signal_number)
};

// A user signal goes to the ranks of the current attempt, so the spares must not keep it for a restart.
struct SignalDelivery {
  int signal_number = 0;

  LIBRA_FIELDS(signal_number)
};

class SignalScope {
 public:
  struct Handlers {
    std::function<void(int signal_number)> on_user_signal;
    std::function<void(const SignalReport&)> broadcast_report;
    // The scope is no longer undecided when it runs.
    std::function<void(const StopCause&)> on_interrupt;
    // Ends the agent once its nodes have moved, or else calls `on_failure`.
    std::function<void(const std::function<void()>& on_failure)> drain_host;
  };

  // The process must have no thread that accepts the job's signals. `slurm_daemon_pid` is 0 outside a job step.
  SignalScope(EventLoop& loop, const JobDescription& job, int slot, pid_t slurm_daemon_pid, NodeSignalState& state,
              Handlers handlers);

  void handle_attempt_start(int node_index, int node_count);
  // Has no effect if the launcher is this host's own and has been signalled with it.
  void handle_launcher_interrupt(const StopCause& cause);
  void handle_launcher_signal(int signal_number) { forward_user_signal(signal_number, false); }
  void handle_report(const SignalReport& report);
  void handle_delivery(const SignalDelivery& delivery) { handled_signal_times_[delivery.signal_number] = Clock::now(); }
  bool is_first_node() const { return node_index_ == 0; }
  // From now on the agent finishes its work, whatever signal arrives.
  void handle_job_end();

 private:
  struct Delivery {
    TimePoint time;
    bool is_from_relay = false;
  };

  void handle_signal(const SignalEvent& event);
  void handle_host_signal(int signal_number);
  void leave_job();
  void handle_job_signal(int signal_number);
  void interrupt_job(const StopCause& cause);
  void forward_user_signal(int signal_number, bool is_from_relay);
  bool is_spare() const { return !node_index_ && slot_ >= job_.placement.get_node_count(); }
  bool is_witness() const;
  int get_witness_count() const;

  const JobDescription& job_;
  int slot_;
  pid_t slurm_daemon_pid_;
  Handlers handlers_;
  NodeSignalState& state_;
  std::optional<int> node_index_;
  int node_count_;
  int host_signal_ = 0;
  bool is_draining_ = false;
  std::map<int, TimePoint> report_times_;          // by the slot of the witness
  std::map<int, Delivery> deliveries_;             // the last one of each user signal
  std::map<int, TimePoint> handled_signal_times_;  // of the last SignalDelivery of each user signal
  Timer exit_timer_;
  SignalReader reader_;
};

}  // namespace libra
