#include "agent/ranks/rank_supervisor.h"

#include <algorithm>
#include <csignal>

#include "base/phase_log.h"
#include "base/rank_list.h"
#include "process/job_signals.h"
#include "process/process_tree.h"
#include "runtime/output_flush.h"

namespace libra {
namespace {

// Ranks that got the same error as the aborting one need time to flush their output and to report it.
constexpr Duration kAbortDelay = std::chrono::milliseconds(100);
// A process in an uninterruptible system call, such as a write to a file server, outlives SIGKILL.
constexpr Duration kMinKillTimeout = std::chrono::seconds(5);
constexpr Duration kKillPollInterval = std::chrono::milliseconds(20);
constexpr int kStartFailureStatus = 127;
// A node's result must fit one message of the mesh. The job prints fewer texts than fit this size.
constexpr std::size_t kMaxFatalTextSize = 256 * kKiB;

void add_fatal_error(std::vector<FatalError>& errors, const TerminationNotice& notice, int rank) {
  std::size_t text_size = notice.text.size();
  for (FatalError& error : errors) {
    if (error.text == notice.text) return error.ranks.push_back(rank);
    text_size += error.text.size();
  }
  if (text_size <= kMaxFatalTextSize) errors.push_back({notice.error_class, notice.text, {rank}});
}

}  // namespace

RankSupervisor::RankSupervisor(EventLoop& loop, const JobDescription& job, const Roster& roster,
                               const HostSegments& segments, RankProcesses& processes, Handlers handlers)
    : loop_(loop),
      job_(job),
      roster_(roster),
      segments_(segments),
      processes_(processes),
      handlers_(std::move(handlers)),
      lease_(loop, processes, [this] { continue_start(); }),
      heartbeat_monitor_(loop, segments, processes, lease_, convert_to_duration(job.failure_timeout_s),
                         {std::bind_front(&RankSupervisor::handle_silence, this),
                          std::bind_front(&RankSupervisor::handle_slow_exit, this)}),
      signals_(loop, segments, processes, running_ranks_, std::bind_front(&RankSupervisor::finish_exit, this)),
      start_timer_(loop, [this] { start_next_rank(); }),
      kill_timer_(loop, [this] { kill_ranks(); }),
      abort_timer_(loop, [this] { kill_ranks_once_flushed(); }),
      drain_timer_(loop, [this] { kill_ranks_once_drained(); }),
      end_timer_(loop, [this] { end_attempt_once_inactive(); }) {}

RankSupervisor::~RankSupervisor() {
  if (!has_ended_ || is_holding_) processes_.kill_remaining_processes();
}

void RankSupervisor::start_ranks() {
  if (is_stopping_) return;
  start_state_ = StartState::kInProgress;
  start_timer_.start_after({});
}

void RankSupervisor::start_restorers() {
  may_precede_lease_ = true;
  start_ranks();
}

void RankSupervisor::end_lease() { kill_timer_.start_no_later_than(Clock::now() + lease_.get_remaining_time()); }

void RankSupervisor::continue_start() {
  if (start_state_ == StartState::kWaitingForLease) start_ranks();
}

void RankSupervisor::start_next_rank() {
  const bool has_lease = may_precede_lease_ ? lease_.get_remaining_time() > Duration::zero() : lease_.is_valid();
  if (!has_lease || is_suspended_) {
    start_state_ = StartState::kWaitingForLease;
    return check_for_end();
  }
  if (adopted_leases_) return finish_adoption();
  const int local_index = static_cast<int>(channels_.size());
  try {
    auto [agent_end, rank_end] = ControlSocket::create_pair();
    starting_socket_.emplace(std::move(agent_end));
    RankStart start{roster_, segments_, local_index, std::move(rank_end)};
    handlers_.prepare_start(start);
    start.lease_file = lease_.add_rank(local_index, start.image_socket.has_value());
    processes_.start_rank(std::move(start), {std::bind_front(&RankSupervisor::handle_start, this, local_index),
                                             std::bind_front(&RankSupervisor::handle_start_error, this, local_index),
                                             std::bind_front(&RankSupervisor::handle_exit, this, local_index)});
  } catch (const Error& error) {
    handle_start_error(local_index, error.what());
  }
}

// The rank may have sent a request already. It is read only now, since only a running rank gets a reply.
void RankSupervisor::handle_start(int local_index) {
  add_running_rank(local_index, std::move(*starting_socket_));
  // An abort ends this rank with the others. An earlier kill would reach them as its failure.
  if (abort_timer_.is_running()) return;
  // A rank whose start was cancelled has missed the signal that ends the others.
  if (start_state_ == StartState::kOver) return processes_.send_signal(local_index, SIGKILL);
  if (is_suspended_) processes_.send_signal(local_index, SIGSTOP);
  if (local_index + 1 < segments_.get_local_rank_count()) return start_timer_.start_after({});
  start_state_ = StartState::kOver;
  signals_.handle_start_end();
}

void RankSupervisor::add_running_rank(int local_index, ControlSocket socket) {
  channels_.push_back(std::make_unique<RankChannel>(
      loop_, std::move(socket), std::bind_front(&RankSupervisor::handle_message, this, local_index)));
  running_ranks_.insert(local_index);
  processes_.has_started_rank = true;
  heartbeat_monitor_.add_rank(local_index);
}

bool RankSupervisor::hold_ranks() {
  if (is_holding_) return true;
  if (has_ended_ || kill_deadline_ || std::ssize(running_ranks_) < segments_.get_local_rank_count()) return false;
  cancel_start();
  kill_timer_.cancel();
  is_stopping_ = has_ended_ = is_holding_ = should_defer_user_signals_ = true;
  return true;
}

RankSupervisor::Connections RankSupervisor::release_ranks() {
  is_holding_ = false;
  Connections connections{{}, adopted_leases_ ? std::move(*adopted_leases_) : lease_.release_ranks()};
  for (const auto& channel : std::exchange(channels_, {})) connections.sockets.push_back(channel->release_socket());
  return connections;
}

void RankSupervisor::adopt_ranks(Connections connections) {
  for (int local_index = 0; local_index < std::ssize(connections.sockets); ++local_index) {
    add_running_rank(local_index, std::move(connections.sockets[local_index]));
    processes_.set_exit_handler(local_index, std::bind_front(&RankSupervisor::handle_exit, this, local_index));
  }
  adopted_leases_ = std::move(connections.leases);
}

void RankSupervisor::finish_adoption() {
  start_state_ = StartState::kOver;
  lease_.adopt_ranks(*std::exchange(adopted_leases_, std::nullopt));
  signals_.handle_start_end();
  handlers_.on_adopted();
}

// The wrapper of a rank that has died would continue.
void RankSupervisor::fail_held_ranks(StopCause cause) {
  held_rank_failure_ = std::move(cause);
  discard_ranks();
}

void RankSupervisor::defer_user_signals(bool should_defer) {
  const bool has_deferred = std::exchange(should_defer_user_signals_, should_defer);
  if (has_deferred && !should_defer && !processes_.signal_state.pending_signals.empty()) signals_.handle_start_end();
}

// The job can continue without a replacement host that cannot run the program.
void RankSupervisor::handle_start_error(int local_index, const std::string& error) {
  cancel_start();
  StopCause cause = create_failure({local_index}, kStartFailureStatus, error);
  if (roster_.epoch > 1 && !processes_.has_started_rank) {
    handlers_.on_unusable_host(error);
  } else {
    cause.kind = StopKind::kAbort;
    handlers_.on_cause(std::move(cause));
  }
  check_for_end();
}

void RankSupervisor::cancel_start() {
  start_state_ = StartState::kOver;
  start_timer_.cancel();
}

void RankSupervisor::stop_ranks(const StopCause& cause) {
  is_stopping_ = true;
  was_stopped_before_finalize_ |= !have_all_ranks_finalized();
  const int signal_number = cause.exit_status - get_signal_exit_status(0);
  Duration delay = convert_to_duration(job_.grace_period_s);
  if (cause.failure_kind == FailureKind::kNoProgress) {
    for (const int rank : cause.failed_ranks) silent_ranks_.insert(segments_.get_local_index(rank));
  }
  if (cause.kind == StopKind::kFailure && cause.failure_kind != FailureKind::kPlanned) {
    // A start in progress continues: each survivor is due an error that names the failed rank.
    raise_failure(cause);
  } else if (cancel_start(); cause.kind == StopKind::kInterrupt && signal_number > 0) {
    send_signal(signal_number);
    send_signal(SIGCONT, true);
    delay += signals_.get_delivery_delay();
  } else {
    delay = kAbortDelay + std::max<Duration>(delay, kOutputFlushTimeout);
    abort_timer_.start_no_later_than(Clock::now() + kAbortDelay);
  }
  kill_timer_.start_no_later_than(Clock::now() + delay);
  check_for_end();
}

void RankSupervisor::limit_grace_period(Duration duration) {
  if (was_stopped_before_finalize_) kill_timer_.start_no_later_than(Clock::now() + duration);
}

void RankSupervisor::discard_ranks() {
  if (!std::exchange(is_holding_, false)) {
    processes_.signal_all_processes(SIGKILL);
    return kill_ranks();
  }
  processes_.kill_remaining_processes();
  lease_.remove_all_ranks();
  for (const int local_index : std::exchange(running_ranks_, {})) heartbeat_monitor_.remove_rank(local_index);
}

void RankSupervisor::raise_failure(const StopCause& failure) const {
  segments_.publish_failure(Error(ErrorClass::kProcessAborted, failure.text), failure.failed_ranks);
}

void RankSupervisor::send_signal(int signal_number, bool is_job_wide) {
  sent_signals_.insert(signal_number);
  if (is_job_wide && (signal_number == SIGSTOP || signal_number == SIGCONT)) {
    is_suspended_ = signal_number == SIGSTOP;
    heartbeat_monitor_.set_suspended(is_suspended_);
    lease_.set_suspended(is_suspended_);
    if (!is_suspended_) continue_start();
  }
  if (signal_number == SIGKILL) return processes_.signal_all_processes(SIGKILL);
  if (signal_number == SIGCONT && !lease_.is_valid()) return lease_.continue_after_renewal();
  const bool should_defer = start_state_ != StartState::kOver || should_defer_user_signals_;
  if (is_user_signal(signal_number) && (should_defer || segments_.has_failure())) {
    processes_.signal_state.pending_signals[signal_number] = Clock::now();
    if (should_defer) return;
  }
  if (signal_number != SIGSTOP && signal_number != SIGCONT) return signals_.send_signal(signal_number);
  for (const int local_index : running_ranks_) processes_.send_signal(local_index, signal_number);
}

void RankSupervisor::send_message(int local_index, const ControlMessage& message) {
  if (local_index >= std::ssize(channels_)) return;
  channels_[local_index]->send_message(message);
  segments_.notify_rank(local_index);
}

void RankSupervisor::handle_message(int local_index, ControlMessage message) {
  if (message.service != ControlService::kTermination) return handlers_.on_message(local_index, std::move(message));
  handle_termination(local_index, decode<TerminationNotice>(message.body));
}

void RankSupervisor::handle_termination(int local_index, const TerminationNotice& notice) {
  if (has_ended_ || !terminated_ranks_.insert(local_index).second) return;
  const int rank = segments_.get_first_rank() + local_index;
  if (!notice.is_abort) add_fatal_error(result_.fatal_errors, notice, rank);
  handlers_.on_cause(
      {StopKind::kAbort, notice.exit_status, notice.is_abort ? format_text("rank {}: {}", rank, notice.text) : ""});
}

void RankSupervisor::handle_exit(int local_index, std::optional<int> wait_status) {
  if (is_holding_) return handle_slow_exit(local_index, {wait_status});
  if (!signals_.defer_exit(local_index, wait_status)) finish_exit(local_index, wait_status);
}

void RankSupervisor::finish_exit(int local_index, std::optional<int> wait_status) {
  if (has_ended_) return;
  running_ranks_.erase(local_index);
  heartbeat_monitor_.remove_rank(local_index);
  // The last rank keeps its lease until the kill, so that the filters stay fenced.
  if (!running_ranks_.empty()) lease_.remove_rank(local_index);
  report_exit(local_index, {wait_status});
}

void RankSupervisor::handle_slow_exit(int local_index, const RankExit& rank_exit) {
  if (is_holding_) {
    return fail_held_ranks(create_failure({local_index}, std::max(rank_exit.get_exit_status(), 1),
                                          rank_exit.describe(RankPhase::kRunning)));
  }
  if (has_ended_) return;
  silent_ranks_.insert(local_index);
  report_exit(local_index, rank_exit);
}

void RankSupervisor::report_exit(int local_index, const RankExit& rank_exit) {
  channels_[local_index]->read_messages();
  handlers_.on_exit(local_index);
  if (const int code = segments_.get_rank_status(local_index).termination_code; code != 0) {
    handle_termination(local_index, {.is_abort = true, .exit_status = code - 1, .text = "ended during its abort"});
  }
  segments_.get_rank_status(local_index).meter.stop_after_exit(Clock::now());
  const RankPhase phase = segments_.get_rank_status(local_index).phase.load();
  const int exit_status = rank_exit.get_exit_status();
  if (result_.exit_status == 0) result_.exit_status = exit_status;
  const bool is_expected = kill_deadline_ || terminated_ranks_.contains(local_index);
  if (!is_expected && (rank_exit.is_crash() || phase != RankPhase::kFinalized)) {
    if (const int signal_number = signals_.find_fatal_signal(local_index, exit_status);
        signal_number && !is_stopping_) {
      StopCause cause = create_failure({local_index}, get_signal_exit_status(signal_number),
                                       format_text("killed by the forwarded signal {}", signal_number));
      cause.kind = StopKind::kAbort;
      handlers_.on_cause(std::move(cause));
    } else if (phase == RankPhase::kBeforeInit && rank_exit.wait_status == 0) {
      handlers_.on_early_exit(create_failure({local_index}, 1, "exited with status 0 before MPI_Init"));
    } else {
      report_failure(create_failure({local_index}, std::max(exit_status, 1), rank_exit.describe(phase)),
                     is_own_crash(rank_exit));
    }
  }
  check_for_end();
}

void RankSupervisor::handle_silence(const std::vector<int>& local_indices, Duration silence) {
  silent_ranks_.insert(local_indices.begin(), local_indices.end());
  StopCause cause =
      create_failure(local_indices, 1, format_text("no heartbeat for {:.1f} s", convert_to_seconds(silence)));
  if (is_holding_) return fail_held_ranks(std::move(cause));
  report_failure(cause, true);
  check_for_end();
}

// A program may end at a signal that mpiexec has passed on or that a batch system sends to all processes, and abort at
// the error of another rank's failure.
bool RankSupervisor::is_own_crash(const RankExit& rank_exit) const {
  const int signal_number = rank_exit.get_exit_status() - get_signal_exit_status(0);
  return rank_exit.is_crash() && rank_exit.wait_status && !sent_signals_.contains(signal_number) &&
         !is_termination_signal(signal_number) && (signal_number != SIGABRT || !segments_.has_failure());
}

void RankSupervisor::report_failure(const StopCause& cause, bool is_crash) {
  // After an interrupt a failure does not stop the job, but ranks that handle the signal must not wait for this one.
  if (is_stopping_ && !segments_.has_failure()) raise_failure(cause);
  if (!is_stopping_) handlers_.on_cause(cause);
  if (is_crash) handlers_.on_crash(cause.failed_ranks);
}

StopCause RankSupervisor::create_failure(const std::vector<int>& local_indices, int exit_status,
                                         const std::string& reason) const {
  std::vector<int> ranks = local_indices;
  for (int& rank : ranks) rank += segments_.get_first_rank();
  const int node_index = segments_.get_configuration().node_index;
  const std::string& host_name = roster_.nodes[node_index].host_name;
  return {StopKind::kFailure, exit_status,
          format_text("{} failed: {} on node {} ({})", format_rank_list(ranks), reason,
                      roster_.node_numbers[node_index], host_name),
          ranks};
}

bool RankSupervisor::have_all_ranks_finalized() const {
  for (int local_index = 0; local_index < segments_.get_local_rank_count(); ++local_index) {
    if (segments_.get_rank_status(local_index).phase.load() != RankPhase::kFinalized) return false;
  }
  return true;
}

bool RankSupervisor::is_result_complete() const {
  return result_.exit_status == 0 && running_ranks_.empty() && !was_stopped_before_finalize_ &&
         have_all_ranks_finalized();
}

// The next attempt should not overlap a system call of this one, so a job that can restart waits longer.
void RankSupervisor::kill_ranks_once_flushed() {
  const bool has_flushing_rank = std::ranges::any_of(running_ranks_, [this](int local_index) {
    return segments_.get_rank_status(local_index).termination_code != 0 && !terminated_ranks_.contains(local_index);
  });
  if (has_flushing_rank && !kill_deadline_) return abort_timer_.start_after(kKillPollInterval);
  kill_ranks();
}

void RankSupervisor::kill_ranks() {
  if (kill_deadline_ || has_ended_) return;
  const Duration timeout = job_.max_restarts > 0 ? convert_to_duration(job_.grace_period_s) : Duration::zero();
  kill_deadline_ = Clock::now() + std::max(timeout, kMinKillTimeout);
  cancel_start();
  end_timer_.start_after({});
}

// The grace period is for survivors, so paused ranks do not delay the restart.
void RankSupervisor::check_for_end() {
  if (has_ended_ || start_state_ == StartState::kInProgress) return;
  if (kill_deadline_ && running_ranks_.empty()) return end_timer_.start_after({});
  const bool has_survivor = !std::ranges::includes(silent_ranks_, running_ranks_);
  if (is_stopping_ ? !has_survivor : start_state_ == StartState::kOver && running_ranks_.empty()) {
    kill_ranks_once_drained();
  }
}

// The end of the ranks' output may still be in the pipe of a filter, such as tee. Ranks that a restart repeats do not
// wait for it. Counting polls leaves out the time in which this agent is paused or its output is not read.
void RankSupervisor::kill_ranks_once_drained() {
  if (kill_deadline_) return;
  const bool should_drain = segments_.has_failure() ? is_result_complete() : running_ranks_.empty();
  const bool is_overdue = drain_time_ >= convert_to_duration(job_.grace_period_s);
  if (!should_drain || !processes_.drain_filters(is_overdue)) return kill_ranks();
  if (!processes_.is_output_blocked()) drain_time_ += kKillPollInterval;
  drain_timer_.start_after(kKillPollInterval);
}

void RankSupervisor::end_attempt_once_inactive() {
  processes_.signal_all_processes(SIGKILL);
  // Without a lease, the watchdog may continue processes that it has stopped, so this follows the kill.
  lease_.remove_all_ranks();
  if (processes_.has_active_process() && Clock::now() < *kill_deadline_) {
    return end_timer_.start_after(kKillPollInterval);
  }
  has_ended_ = true;
  result_.is_complete = is_result_complete();
  for (const int local_index : std::exchange(running_ranks_, {})) heartbeat_monitor_.remove_rank(local_index);
  processes_.kill_remaining_processes();
  record_phase("ranks_ended");
  handlers_.on_ended(std::move(result_));
}

}  // namespace libra
