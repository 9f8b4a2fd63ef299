// Delivers the signals of a job to the ranks of one attempt, and interprets the exits that they cause.
//
// A rank's process may be a wrapper script that runs the MPI program as its child. A signal then goes to that program
// and to the processes that catch it, so that the script lives until the program has saved its state.
#pragma once

#include <map>
#include <set>

#include "agent/ranks/rank_processes.h"
#include "network/event_loop.h"

namespace libra {

class RankSignals {
 public:
  using ExitHandler = std::function<void(int local_index, std::optional<int> wait_status)>;

  // `on_exit` runs for an exit that defer_exit() has taken.
  RankSignals(EventLoop& loop, const HostSegments& segments, RankProcesses& processes,
              const std::set<int>& running_ranks, ExitHandler on_exit);

  // `signal_number` can be caught. The ranks get it after get_delivery_delay(), unless Slurm has sent it to them.
  void send_signal(int signal_number);
  Duration get_delivery_delay() const;
  // All ranks have started. They get the pending signals once they have handlers, or after a timeout.
  void handle_start_end();
  // Returns the user signal that has ended the rank, or 0.
  int find_fatal_signal(int local_index, int exit_status) const;
  // Returns true for a wrapper that ends at or after a signal for the job while its program runs. That exit is
  // reported when the program ends, or after kMaxSignalSkew if the signal was not one for the whole job.
  bool defer_exit(int local_index, std::optional<int> wait_status);

  // Whether a rank or its wrapper would not simply die from the signal.
  bool is_signal_expected(int signal_number) const;

 private:
  struct DeferredExit {
    pid_t program_pid;
    int wait_status;
    TimePoint deadline;
  };

  struct UncaughtSignal {
    int number;
    std::uint64_t heartbeat_count;  // of the rank when it was sent
  };

  void deliver_delayed_signals();
  void deliver_pending_signals();
  void deliver_signal(int signal_number);
  void signal_rank(int local_index, int signal_number);
  bool is_starting(int local_index, int signal_number) const;
  bool has_handler(int local_index, int signal_number) const;
  bool has_got_user_signal(int signal_number) const;
  bool is_exit_after_user_signal(int wait_status) const;
  // Another node can pass an interrupt on before the launcher's request has arrived.
  bool is_interrupted() const { return state_.is_terminating || has_sent_termination_signal_; }
  void check_deferred_exits();

  const HostSegments& segments_;
  RankProcesses& processes_;
  NodeSignalState& state_;
  const std::set<int>& running_ranks_;
  ExitHandler on_exit_;
  TimePoint creation_time_ = Clock::now();
  TimePoint handler_deadline_;
  bool has_sent_termination_signal_ = false;
  std::set<int> delayed_signals_;
  std::set<int> pending_signals_;  // those of state_ that these ranks are due
  // By local index:
  std::map<int, UncaughtSignal> uncaught_signals_;  // of programs below a wrapper, which hides their exit status
  std::map<int, DeferredExit> deferred_exits_;
  Timer delay_timer_;
  Timer pending_timer_;
  Timer exit_timer_;
};

}  // namespace libra
