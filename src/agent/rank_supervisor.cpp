#include "agent/rank_supervisor.h"

#include <sys/wait.h>

#include <algorithm>

#include "base/rank_list.h"
#include "process/process_tree.h"

namespace libra {
namespace {

// Ranks that got the same error as the aborting one need time to flush their output and to report it.
constexpr Duration kAbortDelay = std::chrono::milliseconds(100);
// A process in a frozen cgroup or an uninterruptible system call outlives SIGKILL.
constexpr Duration kKillTimeout = std::chrono::seconds(5);
constexpr int kStartFailureStatus = 127;

std::string describe_rank_exit(std::optional<int> wait_status, RankPhase phase) {
  if (!wait_status) return "ended without MPI_Finalize";
  if (WIFSIGNALED(*wait_status)) return describe_exit(*wait_status);
  return describe_exit(*wait_status) + (phase == RankPhase::kRunning ? " without MPI_Finalize" : "");
}

}  // namespace

RankSupervisor::RankSupervisor(EventLoop& loop, const JobDescription& job, const Roster& roster,
                               const NodeSegment& segment, RankProcesses& processes, Handlers handlers)
    : loop_(loop),
      job_(job),
      roster_(roster),
      segment_(segment),
      processes_(processes),
      handlers_(std::move(handlers)),
      lease_(loop, processes, [this] { continue_start(); }),
      heartbeat_monitor_(loop, segment, processes, lease_, convert_to_duration(job.failure_timeout_s),
                         std::bind_front(&RankSupervisor::handle_silence, this)),
      start_timer_(loop, [this] { start_next_rank(); }),
      kill_timer_(loop, [this] { kill_ranks(); }),
      end_timer_(loop, [this] { end_attempt(); }) {}

RankSupervisor::~RankSupervisor() {
  if (!has_ended_) processes_.kill_remaining_processes();
}

void RankSupervisor::start_ranks() {
  if (!is_stopping_) start_timer_.start_after({});
}

void RankSupervisor::end_lease() { kill_timer_.start_no_later_than(Clock::now() + lease_.get_remaining_time()); }

void RankSupervisor::continue_start() {
  if (std::exchange(is_start_pending_, false) && !is_killing_) start_ranks();
}

// One rank per iteration of the event loop, so that heartbeats continue during a slow start.
void RankSupervisor::start_next_rank() {
  is_start_pending_ = !lease_.is_valid();
  if (is_start_pending_) return check_for_end();
  const int local_index = static_cast<int>(channels_.size());
  try {
    auto [agent_end, rank_end] = ControlSocket::create_pair();
    const FileDescriptor lease_file = lease_.add_rank(local_index);
    processes_.start_rank({roster_, segment_, local_index, rank_end.get_descriptor(), lease_file.get()},
                          std::bind_front(&RankSupervisor::handle_exit, this));
    channels_.push_back(std::make_unique<RankChannel>(
        loop_, std::move(agent_end), std::bind_front(&RankSupervisor::handle_message, this, local_index)));
  } catch (const Error& error) {
    StopCause cause = create_failure({local_index}, kStartFailureStatus, error.what());
    cause.kind = StopKind::kAbort;
    return handlers_.on_cause(std::move(cause));
  }
  running_ranks_.insert(local_index);
  heartbeat_monitor_.add_rank(local_index);
  if (local_index + 1 < segment_.get_local_rank_count()) start_timer_.start_after({});
}

void RankSupervisor::stop_ranks(const StopCause& cause) {
  is_stopping_ = true;
  const int signal_number = cause.exit_status - get_signal_exit_status(0);
  Duration delay = convert_to_duration(job_.grace_period_s);
  if (cause.kind == StopKind::kFailure) {
    // A start in progress continues: each survivor is due an error that names the failed rank.
    segment_.publish_failure(Error(ErrorClass::kProcessAborted, cause.text), cause.failed_ranks);
  } else if (start_timer_.cancel(); cause.kind == StopKind::kInterrupt && signal_number > 0) {
    send_signal(signal_number);
    send_signal(SIGCONT, true);
  } else {
    delay = kAbortDelay;
  }
  kill_timer_.start_no_later_than(Clock::now() + delay);
  check_for_end();
}

void RankSupervisor::send_signal(int signal_number, bool is_job_wide) {
  if (is_job_wide && (signal_number == SIGSTOP || signal_number == SIGCONT)) {
    heartbeat_monitor_.set_suspended(signal_number == SIGSTOP);
    lease_.set_suspended(signal_number == SIGSTOP);
  }
  if (signal_number == SIGCONT && !lease_.is_valid()) return lease_.continue_after_renewal();
  for (const int local_index : running_ranks_) processes_.send_signal(local_index, signal_number);
}

void RankSupervisor::send_message(int local_index, const ControlMessage& message) {
  if (!running_ranks_.contains(local_index)) return;
  channels_[local_index]->send_message(message);
  segment_.notify_rank(local_index);
}

void RankSupervisor::handle_message(int local_index, ControlMessage message) {
  if (message.service != ControlService::kTermination) return handlers_.on_message(local_index, std::move(message));
  handle_termination(local_index, decode<TerminationNotice>(message.body));
}

void RankSupervisor::handle_termination(int local_index, const TerminationNotice& notice) {
  if (has_ended_ || !terminated_ranks_.insert(local_index).second) return;
  const int rank = segment_.get_first_rank() + local_index;
  if (!notice.is_abort) result_.fatal_errors.push_back({notice.error_class, notice.text, {rank}});
  handlers_.on_cause(
      {StopKind::kAbort, notice.exit_status, notice.is_abort ? format_text("rank {}: {}", rank, notice.text) : ""});
}

void RankSupervisor::handle_exit(int local_index, std::optional<int> wait_status) {
  running_ranks_.erase(local_index);
  heartbeat_monitor_.remove_rank(local_index);
  lease_.remove_rank(local_index);
  channels_[local_index]->read_messages();
  segment_.get_rank_status(local_index).meter.stop(Clock::now());
  const RankPhase phase = segment_.get_rank_status(local_index).phase.load();
  const int exit_status = wait_status ? convert_to_exit_status(*wait_status) : 0;
  if (result_.exit_status == 0) result_.exit_status = exit_status;
  const bool has_crashed = wait_status && WIFSIGNALED(*wait_status);
  if (!is_killing_ && !terminated_ranks_.contains(local_index) && (has_crashed || phase != RankPhase::kFinalized)) {
    StopCause cause = create_failure({local_index}, std::max(exit_status, 1), describe_rank_exit(wait_status, phase));
    if (phase == RankPhase::kBeforeInit && wait_status == 0) {
      handlers_.on_early_exit(create_failure({local_index}, 1, "exited with status 0 before MPI_Init"));
    } else {
      report_failure(cause);
    }
  }
  check_for_end();
}

void RankSupervisor::handle_silence(const std::vector<int>& local_indices, Duration silence) {
  silent_ranks_.insert(local_indices.begin(), local_indices.end());
  report_failure(
      create_failure(local_indices, 1, format_text("no heartbeat for {:.1f} s", convert_to_seconds(silence))));
  check_for_end();
}

void RankSupervisor::report_failure(const StopCause& cause) {
  // After an interrupt the job ignores failures, but ranks that handle the signal must not wait for this one.
  if (is_stopping_ && !segment_.has_failure()) {
    segment_.publish_failure(Error(ErrorClass::kProcessAborted, cause.text), cause.failed_ranks);
  }
  if (!is_stopping_) handlers_.on_cause(cause);
}

StopCause RankSupervisor::create_failure(const std::vector<int>& local_indices, int exit_status,
                                         const std::string& reason) const {
  std::vector<int> ranks = local_indices;
  for (int& rank : ranks) rank += segment_.get_first_rank();
  const int node_index = segment_.get_configuration().node_index;
  const std::string& host_name = roster_.nodes[node_index].host_name;
  return {StopKind::kFailure, exit_status,
          format_text("{} failed: {} on node {} ({})", format_rank_list(ranks), reason,
                      roster_.node_numbers[node_index], host_name),
          ranks};
}

void RankSupervisor::kill_ranks() {
  if (has_ended_ || std::exchange(is_killing_, true)) return;
  start_timer_.cancel();
  send_signal(SIGKILL);
  end_timer_.start_after(running_ranks_.empty() ? Duration::zero() : kKillTimeout);
}

// The grace period is for survivors, so paused ranks do not delay the restart.
void RankSupervisor::check_for_end() {
  const bool has_started_all = static_cast<int>(channels_.size()) == segment_.get_local_rank_count();
  if (has_ended_ || start_timer_.is_running() || !(is_stopping_ || has_started_all)) return;
  if (running_ranks_.empty()) return end_timer_.start_after({});
  if (is_stopping_ && std::ranges::includes(silent_ranks_, running_ranks_)) kill_ranks();
}

void RankSupervisor::end_attempt() {
  has_ended_ = true;
  for (const int local_index : std::exchange(running_ranks_, {})) heartbeat_monitor_.remove_rank(local_index);
  lease_.remove_all_ranks();
  processes_.kill_remaining_processes();
  handlers_.on_ended(std::move(result_));
}

}  // namespace libra
