#include "agent/signals/rank_signals.h"

#include <sys/wait.h>

#include <algorithm>

#include "agent/ranks/rank_exit.h"
#include "process/job_signals.h"
#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// The launcher or another node can pass a signal on before this node's slurmstepd has sent it.
constexpr Duration kSlurmSignalDelay = std::chrono::milliseconds(500);
// The time that ranks get from their start to call MPI_Init and install the handler of a pending signal.
constexpr Duration kHandlerTimeout = std::chrono::seconds(10);

bool has_signal_since(const std::map<int, TimePoint>& signal_times, int signal_number, TimePoint time) {
  const auto entry = signal_times.find(signal_number);
  return entry != signal_times.end() && entry->second >= time;
}

// A shell reports the signal that has killed its command as an exit status. The result is negative for a lower status.
int get_exit_signal(int wait_status) { return convert_to_exit_status(wait_status) - get_signal_exit_status(0); }

}  // namespace

RankSignals::RankSignals(EventLoop& loop, const HostSegments& segments, RankProcesses& processes,
                         const std::set<int>& running_ranks, ExitHandler on_exit)
    : segments_(segments),
      processes_(processes),
      state_(processes.signal_state),
      running_ranks_(running_ranks),
      on_exit_(std::move(on_exit)),
      delay_timer_(loop, [this] { deliver_delayed_signals(); }),
      pending_timer_(loop, [this] { deliver_pending_signals(); }),
      exit_timer_(loop, [this] { check_deferred_exits(); }) {}

void RankSignals::send_signal(int signal_number) {
  has_sent_termination_signal_ |= is_termination_signal(signal_number);
  const auto is_unprepared = [&](int local_index) { return is_starting(local_index, signal_number); };
  if (is_user_signal(signal_number) && !state_.is_terminating && std::ranges::any_of(running_ranks_, is_unprepared)) {
    state_.pending_signals[signal_number] = Clock::now();
    pending_signals_.insert(signal_number);
    return deliver_pending_signals();
  }
  if (!state_.is_job_step) return deliver_signal(signal_number);
  delayed_signals_.insert(signal_number);
  delay_timer_.start_no_later_than(Clock::now() + kSlurmSignalDelay);
}

Duration RankSignals::get_delivery_delay() const { return state_.is_job_step ? kSlurmSignalDelay : Duration::zero(); }

void RankSignals::deliver_delayed_signals() {
  for (const int signal_number : std::exchange(delayed_signals_, {})) {
    if (!has_signal_since(state_.slurm_signal_times, signal_number, Clock::now() - kMaxSignalSkew))
      deliver_signal(signal_number);
  }
}

void RankSignals::handle_start_end() {
  for (const auto& [signal_number, time] : state_.pending_signals) pending_signals_.insert(signal_number);
  handler_deadline_ = Clock::now() + kHandlerTimeout;
  deliver_pending_signals();
}

// After a failure the signals stay pending for the next attempt.
void RankSignals::deliver_pending_signals() {
  if (segments_.has_failure() || running_ranks_.empty()) return;
  for (const int signal_number : std::set(pending_signals_)) {
    const auto is_ready = [&](int local_index) { return has_handler(local_index, signal_number); };
    if (Clock::now() < handler_deadline_ && !std::ranges::all_of(running_ranks_, is_ready)) continue;
    pending_signals_.erase(signal_number);
    state_.pending_signals.erase(signal_number);
    deliver_signal(signal_number);
  }
  if (!pending_signals_.empty()) pending_timer_.start_after(kPollInterval);
}

// A shell blocks all signals while it forks, so only a handler counts.
bool RankSignals::is_starting(int local_index, int signal_number) const {
  const RankStatus& status = segments_.get_rank_status(local_index);
  const pid_t root_pid = processes_.get_pid(local_index);
  return Clock::now() < handler_deadline_ && status.phase.load() != RankPhase::kFinalized &&
         find_mpi_process(root_pid, status) == 0 && !is_signal_caught(root_pid, signal_number);
}

bool RankSignals::has_handler(int local_index, int signal_number) const {
  const pid_t program_pid = find_mpi_process(processes_.get_pid(local_index), segments_.get_rank_status(local_index));
  return program_pid != 0 && is_signal_handled(program_pid, signal_number);
}

bool RankSignals::is_signal_expected(int signal_number) const {
  return std::ranges::any_of(running_ranks_, [&](int local_index) {
    const pid_t root_pid = processes_.get_pid(local_index);
    const pid_t program_pid = find_mpi_process(root_pid, segments_.get_rank_status(local_index));
    return is_signal_caught(root_pid, signal_number) || is_signal_handled_by_choice(program_pid, signal_number);
  });
}

void RankSignals::deliver_signal(int signal_number) {
  if (signal_number == SIGUSR1 && state_.try_stop_job && !is_signal_expected(SIGUSR1) && state_.try_stop_job()) return;
  if (is_user_signal(signal_number)) state_.user_signal_times[signal_number] = Clock::now();
  for (const int local_index : running_ranks_) signal_rank(local_index, signal_number);
}

void RankSignals::signal_rank(int local_index, int signal_number) {
  const RankStatus& status = segments_.get_rank_status(local_index);
  const pid_t root_pid = processes_.get_pid(local_index);
  const pid_t program_pid = find_mpi_process(root_pid, status);
  if (program_pid == 0) return processes_.send_signal(local_index, signal_number);
  // A filter, such as the tee of a log, must outlive the program's save. gzip catches a signal only to exit.
  const auto is_filter = [=](pid_t pid) {
    return has_own_input_pipe(pid, program_pid) && has_own_input_pipe(pid, root_pid) &&
           std::ranges::count(list_descendants(pid), program_pid) == 0;
  };
  std::vector<pid_t> pids = list_descendants(root_pid);
  const std::size_t filter_count = std::erase_if(pids, is_filter);
  if (program_pid == root_pid && filter_count == 0) return processes_.send_signal(local_index, signal_number);

  if (program_pid != root_pid && is_user_signal(signal_number) && !is_signal_handled(program_pid, signal_number))
    uncaught_signals_[local_index] = {signal_number, status.heartbeat_count.load()};
  pids.push_back(root_pid);
  std::erase_if(pids, [=](pid_t pid) { return !is_signal_handled(pid, signal_number); });
  std::set<pid_t> recipients(pids.begin(), pids.end());
  recipients.insert(program_pid);
  std::ranges::remove_copy_if(list_descendants(program_pid), std::inserter(recipients, recipients.end()), is_filter);
  for (const pid_t pid : recipients) {
    if (::getpgid(pid) == root_pid || pid == program_pid) ::kill(pid, signal_number);
  }
}

bool RankSignals::has_got_user_signal(int signal_number) const {
  return has_signal_since(state_.user_signal_times, signal_number, creation_time_);
}

bool RankSignals::is_exit_after_user_signal(int wait_status) const {
  return WIFEXITED(wait_status) && (has_got_user_signal(SIGUSR1) || has_got_user_signal(SIGUSR2));
}

// A program whose heartbeat has continued has survived the signal, as one that waits in sigwait() does.
int RankSignals::find_fatal_signal(int local_index, int exit_status) const {
  const int signal_number = exit_status - get_signal_exit_status(0);
  if (has_got_user_signal(signal_number)) return signal_number;
  const auto entry = uncaught_signals_.find(local_index);
  if (entry == uncaught_signals_.end()) return 0;
  const std::uint64_t heartbeat_count = segments_.get_rank_status(local_index).heartbeat_count.load();
  return heartbeat_count <= entry->second.heartbeat_count + 1 ? entry->second.number : 0;
}

bool RankSignals::defer_exit(int local_index, std::optional<int> wait_status) {
  if (!wait_status) return false;
  const int signal_number = get_exit_signal(*wait_status);
  const bool is_job_signal = is_termination_signal(signal_number) || is_user_signal(signal_number);
  if (!is_job_signal && !is_interrupted() && !is_exit_after_user_signal(*wait_status)) return false;
  const RankStatus& status = segments_.get_rank_status(local_index);
  // Without a wrapper the program itself has exited. The search would read /proc for every rank of the node.
  if (status.pid.load() == processes_.get_pid(local_index)) return false;
  const pid_t program_pid = find_mpi_process(::getpid(), status);
  if (program_pid == 0 || program_pid == ::getpid()) return false;
  // A wrapper usually exits after its program, whose pid in a container may also be that of another rank's program.
  if (program_pid != status.pid.load() && !(is_job_signal && WIFSIGNALED(*wait_status))) return false;
  // The wrapper has not seen the program's status, so its own must not claim a success.
  if (*wait_status == 0 && is_exit_after_user_signal(0))
    wait_status = W_EXITCODE(get_signal_exit_status(has_got_user_signal(SIGUSR1) ? SIGUSR1 : SIGUSR2), 0);
  deferred_exits_[local_index] = {program_pid, *wait_status, Clock::now() + kMaxSignalSkew};
  exit_timer_.start_after({});
  return true;
}

void RankSignals::check_deferred_exits() {
  for (const auto& [local_index, exit] : std::map(deferred_exits_)) {
    const bool has_ended = read_thread_statuses(exit.program_pid).empty();
    const bool is_recent = Clock::now() < exit.deadline;
    const bool is_job_wide = is_interrupted() || is_exit_after_user_signal(exit.wait_status) ||
                             has_got_user_signal(get_exit_signal(exit.wait_status));
    if (!has_ended && (is_job_wide || is_recent)) continue;
    deferred_exits_.erase(local_index);
    const bool has_finalized = segments_.get_rank_status(local_index).phase.load() == RankPhase::kFinalized;
    const bool has_other_cause = has_ended && !is_recent && !has_finalized;
    on_exit_(local_index, has_other_cause ? std::nullopt : std::optional(exit.wait_status));
  }
  if (!deferred_exits_.empty()) exit_timer_.start_after(kPollInterval);
}

}  // namespace libra
