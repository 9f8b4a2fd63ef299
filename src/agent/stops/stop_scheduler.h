// Stops a job at a checkpoint, as `libra stop` does, before its time limit or after a SIGUSR1 that no rank handles.
// The request outlives attempts, and is repeated while the ranks postpone it. Node 0 watches the time limit.
#pragma once

#include "agent/job_description.h"
#include "agent/stops/time_budget.h"
#include "membership/job.h"
#include "process/observer_timer.h"

namespace libra {

// The exit status of a job that has stopped at a checkpoint on request: EX_TEMPFAIL.
inline constexpr int kStoppedExitStatus = 75;

enum class StopReadiness : std::uint8_t {
  kImpossible,  // at present: the ranks have not finished MPI_Init, are ending, or cannot be saved
  kPossible,
  kInProgress,  // the last image is being saved
};

class StopScheduler {
 public:
  // Only those that return a value are called without an attempt.
  struct Handlers {
    std::function<bool()> is_first_node;
    std::function<bool()> has_checkpoint;
    std::function<StopReadiness()> get_readiness;
    std::function<Duration()> get_longest_archive_copy;
    std::function<void()> request_stop;
    // `final_cause` replaces `cause` in the job's outcome.
    std::function<void(const StopCause& cause, const std::optional<StopCause>& final_cause)> interrupt_job;
    std::function<void(const std::string&)> print_diagnostic;
  };

  StopScheduler(EventLoop& loop, const JobDescription& job, Handlers handlers);

  // Since the start of this agent, including its time as a spare.
  Duration get_elapsed_time() const { return Clock::now() - start_time_; }
  void record_save_start() { save_start_time_ = Clock::now(); }
  // The ranks have stood still for an image, before the start of its save.
  void record_stall(Duration stall_time) { stall_time_ = stall_time; }
  // For `paced_time` of the save, it has used only idle time.
  void record_save_end(bool is_image, Duration paced_time);
  void record_user_signal() { user_signal_time_ = Clock::now(); }
  // Returns false if the ranks must get the signal, which is so for a second one.
  bool try_stop_for_signal();
  // Whether the ranks have answered a user signal with one save and their exit, as at the warning of a batch system.
  bool has_ended_for_signal() const;

 private:
  void handle_tick();
  void check_time_limit();
  void interrupt_job();

  const JobDescription& job_;
  Handlers handlers_;
  TimeBudget budget_;
  TimePoint start_time_ = Clock::now();
  TimePoint save_start_time_ = start_time_;
  TimePoint save_end_time_ = start_time_;
  Duration stall_time_{};
  std::optional<TimePoint> user_signal_time_;  // until the next save
  bool is_last_save_for_signal_ = false;
  bool has_got_stop_signal_ = false;
  bool has_interrupted_ = false;
  std::optional<TimePoint> next_request_time_;  // set once the job must stop
  Duration request_interval_;
  std::optional<ObserverTimer> timer_;
  EventLoop& loop_;
};

}  // namespace libra
