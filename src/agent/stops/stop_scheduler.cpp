#include "agent/stops/stop_scheduler.h"

#include <csignal>

#include "process/process_tree.h"

namespace libra {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxRequestInterval = std::chrono::seconds(4);

}  // namespace

StopScheduler::StopScheduler(EventLoop& loop, const JobDescription& job, Handlers handlers)
    : job_(job),
      handlers_(std::move(handlers)),
      budget_(convert_to_duration(job.time_limit_s)),
      request_interval_(kTickInterval),
      loop_(loop) {
  if (job.time_limit_s > 0) timer_.emplace(loop, kTickInterval, [this](Duration) { handle_tick(); });
}

void StopScheduler::record_save_end(bool is_image, Duration paced_time) {
  const TimePoint previous_time = std::exchange(save_end_time_, Clock::now());
  budget_.record_save(std::exchange(stall_time_, {}) + save_end_time_ - save_start_time_,
                      is_image ? Duration::zero() : save_end_time_ - previous_time, paced_time);
  const bool follows_signal = user_signal_time_ && *user_signal_time_ < save_start_time_;
  if (follows_signal) user_signal_time_.reset();
  is_last_save_for_signal_ = follows_signal && !is_image;
}

bool StopScheduler::try_stop_for_signal() {
  if (handlers_.get_readiness() == StopReadiness::kImpossible || std::exchange(has_got_stop_signal_, true))
    return false;
  if (job_.is_join_mode || handlers_.is_first_node())
    handlers_.print_diagnostic(format_text("stopping at a checkpoint after signal {}, which no rank handles", SIGUSR1));
  next_request_time_ = next_request_time_.value_or(Clock::now());
  if (!timer_) timer_.emplace(loop_, kTickInterval, [this](Duration) { handle_tick(); });
  return true;
}

bool StopScheduler::has_ended_for_signal() const {
  return is_last_save_for_signal_ && Clock::now() - save_end_time_ < convert_to_duration(job_.grace_period_s);
}

void StopScheduler::handle_tick() {
  if (has_interrupted_) return;
  if (job_.time_limit_s > 0 && handlers_.is_first_node()) check_time_limit();
  if (has_interrupted_ || Clock::now() < next_request_time_.value_or(TimePoint::max()) ||
      handlers_.get_readiness() != StopReadiness::kPossible)
    return;
  handlers_.request_stop();
  request_interval_ = std::min(2 * request_interval_, kMaxRequestInterval);
  next_request_time_ = Clock::now() + request_interval_;
}

// A job without a checkpoint gains nothing from an early end, and the batch system enforces its own limit.
void StopScheduler::check_time_limit() {
  budget_.record_archive_copy(handlers_.get_longest_archive_copy());
  const double elapsed_s = convert_to_seconds(get_elapsed_time());
  const StopReadiness readiness = handlers_.get_readiness();
  if (readiness == StopReadiness::kInProgress) return;
  if (!next_request_time_ && readiness == StopReadiness::kPossible &&
      elapsed_s >= convert_to_seconds(budget_.compute_stop_time())) {
    next_request_time_ = Clock::now();
    return handlers_.print_diagnostic(format_text("stopping at a checkpoint, {:.0f} s before the time limit",
                                                  std::max(job_.time_limit_s - elapsed_s, 0.0)));
  }
  if (handlers_.has_checkpoint() ? elapsed_s >= convert_to_seconds(budget_.compute_interrupt_time())
                                 : job_.is_time_limit_explicit && elapsed_s >= job_.time_limit_s)
    interrupt_job();
}

// Without a save of this job, a resubmission would only repeat it, so the status stays that of the signal.
void StopScheduler::interrupt_job() {
  has_interrupted_ = true;
  StopCause cause{StopKind::kInterrupt, get_signal_exit_status(SIGTERM), "interrupted by the time limit"};
  if (!budget_.has_save()) return handlers_.interrupt_job(cause, std::nullopt);
  StopCause final_cause{cause.kind, kStoppedExitStatus, cause.text + "; the job can continue from its last checkpoint"};
  if (!job_.is_join_mode && !job_.resume_command.empty()) final_cause.text += '\n' + job_.format_resume_hint(true);
  handlers_.interrupt_job(cause, final_cause);
}

}  // namespace libra
