#include "agent/signals/signal_scope.h"

#include <algorithm>

#include "process/process_tree.h"

namespace libra {
namespace {

constexpr int kMaxWitnessCount = 7;
constexpr int kSpareWitnessSlot = -1;

}  // namespace

SignalScope::SignalScope(EventLoop& loop, const JobDescription& job, int slot, pid_t slurm_daemon_pid,
                         NodeSignalState& state, Handlers handlers)
    : job_(job),
      slot_(slot),
      slurm_daemon_pid_(slurm_daemon_pid),
      handlers_(std::move(handlers)),
      state_(state),
      node_count_(job.placement.get_node_count()),
      exit_timer_(loop, [this] { leave_job(); }),
      reader_(loop, list_job_signals({get_relay_signal()}), std::bind_front(&SignalScope::handle_signal, this)) {
  state_.is_job_step = slurm_daemon_pid != 0;
}

// A spare keeps the recent signals that no ranks are known to have got. A SignalDelivery can overtake its signal.
void SignalScope::handle_attempt_start(int node_index, int node_count) {
  if (is_spare()) {
    const TimePoint oldest_time = Clock::now() - convert_to_duration(job_.failure_timeout_s + job_.grace_period_s);
    std::erase_if(state_.pending_signals, [&](const auto& entry) {
      const auto handled = handled_signal_times_.find(entry.first);
      return entry.second < oldest_time ||
             (handled != handled_signal_times_.end() && entry.second < handled->second + kDuplicateSignalInterval);
    });
  }
  node_index_ = node_index;
  node_count_ = node_count;
}

void SignalScope::handle_launcher_interrupt(const StopCause& cause) {
  if (!job_.is_join_mode || !state_.is_scope_undecided) interrupt_job(cause);
}

void SignalScope::handle_report(const SignalReport& report) {
  report_times_[report.witness_slot] = Clock::now();
  std::erase_if(report_times_, [](const auto& entry) { return Clock::now() - entry.second > kMaxSignalSkew; });
  if (std::ssize(report_times_) >= std::max(get_witness_count(), 2)) handle_job_signal(report.signal_number);
}

void SignalScope::handle_job_end() {
  state_.is_terminating = true;
  state_.is_scope_undecided = is_draining_ = false;
  exit_timer_.cancel();
}

void SignalScope::handle_signal(const SignalEvent& event) {
  if (event.number == get_relay_signal()) return handle_job_signal(event.value);
  if (state_.is_job_step && event.sender_pid == slurm_daemon_pid_)
    state_.slurm_signal_times[event.number] = Clock::now();
  if (is_termination_signal(event.number)) return handle_host_signal(event.number);
  state_.user_signal_times[event.number] = Clock::now();
}

void SignalScope::handle_host_signal(int signal_number) {
  if (is_draining_) return leave_job();
  if (state_.is_terminating) return;
  if (job_.get_slot_count() == 1) return handle_job_signal(signal_number);
  host_signal_ = signal_number;
  state_.is_terminating = state_.is_scope_undecided = true;
  exit_timer_.start_after(kMaxSignalSkew);
  if (is_witness()) handlers_.broadcast_report({is_spare() ? kSpareWitnessSlot : slot_, signal_number});
}

// A second signal ends the drain.
void SignalScope::leave_job() {
  if (host_signal_ != SIGTERM || std::exchange(is_draining_, true)) return raise_with_default_action(host_signal_);
  state_.is_scope_undecided = false;
  handlers_.drain_host([this] { is_draining_ ? leave_job() : void(); });
}

void SignalScope::handle_job_signal(int signal_number) {
  if (is_user_signal(signal_number)) return forward_user_signal(signal_number, true);
  if (!is_termination_signal(signal_number)) return;
  interrupt_job({StopKind::kInterrupt, get_signal_exit_status(signal_number),
                 format_text("interrupted by signal {}", signal_number)});
}

void SignalScope::interrupt_job(const StopCause& cause) {
  handle_job_end();
  handlers_.on_interrupt(cause);
}

// Slurm may signal both the launcher and the relay.
void SignalScope::forward_user_signal(int signal_number, bool is_from_relay) {
  const auto previous = deliveries_.extract(signal_number);
  if (previous && previous.mapped().is_from_relay != is_from_relay &&
      Clock::now() - previous.mapped().time < kDuplicateSignalInterval)
    return;
  deliveries_[signal_number] = {Clock::now(), is_from_relay};
  handlers_.on_user_signal(signal_number);
}

// A single node needs a spare as its second witness.
bool SignalScope::is_witness() const {
  if (!node_index_) return node_count_ == 1;
  return *node_index_ * get_witness_count() % node_count_ < get_witness_count();
}

int SignalScope::get_witness_count() const { return std::min(node_count_, kMaxWitnessCount); }

}  // namespace libra
