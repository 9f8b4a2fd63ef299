#include "launcher/launcher.h"

#include <algorithm>
#include <cstring>

#include "launcher/inherited_children.h"
#include "launcher/report_file.h"
#include "process/job_signals.h"
#include "process/process_files.h"
#include "process/process_tree.h"
#include "storage/overflow_directory.h"

namespace libra {
namespace {

// How long an interrupted launcher waits for agents beyond the grace period, and then for a blocked stdout.
constexpr Duration kExitTimeout = std::chrono::seconds(2);
// A host that shuts down signals its agent too. In join mode that must be the loss of one node, not the end of the job.
constexpr Duration kJoinInterruptDelay = std::chrono::milliseconds(200);
// Lets SIGSTOP reach the ranks of other hosts before the launcher stops.
constexpr Duration kSuspendDelay = std::chrono::milliseconds(100);

}  // namespace

Launcher::Launcher(EventLoop& loop, const JobDescription& job, std::vector<AgentHandle> agents)
    : loop_(loop),
      job_(job),
      signal_reader_(loop, list_job_signals({SIGTSTP, SIGCONT, SIGCHLD}),
                     [this](const SignalEvent& event) {
                       if (!is_duplicate_signal(event)) handle_signal(event.number);
                     }),
      output_([this](int descriptor, int error_number) {
        loop_.post([=, this] { handle_output_error(descriptor, error_number); });
      }),
      input_(loop, job.max_restarts > 0,
             {[this](const std::string& text) { output_.print_message(text); },
              [this](const std::string& text) { interrupt_job(1, text); },
              [this](const std::string& text) {
                agents_.send_message(input_agent_index_, InputReply{.epoch = input_epoch_, .error_text = text});
              }}),
      agents_(
          loop, job,
          {std::bind_front(&Launcher::handle_diagnostic, this), std::bind_front(&Launcher::handle_input_request, this),
           [this](const OutputLoss& loss) { report_output_loss(loss.text); },
           std::bind_front(&Launcher::handle_output_sync, this), [this] { wait_for_final_image(); },
           std::bind_front(&Launcher::handle_job_end, this)}),
      finish_timer_(loop, [this] { finish_job(); }),
      interrupt_timer_(loop, [this] { send_interrupt(); }),
      exit_timer_(loop, [this] { handle_exit_timeout(); }),
      suspend_timer_(loop, [this] { suspend_host(); }) {
  // A relay cleans up after its own agent, and the orphans of ssh, such as a shared master, are not the job's.
  if (std::ranges::any_of(agents, [](const AgentHandle& agent) { return agent.pid != 0; })) become_subreaper();
  ::signal(SIGTTIN, SIG_IGN);
  for (AgentHandle& agent : agents) {
    lease_watchdogs_.emplace_back(loop, agent);
    output_.add_child(std::move(agent.output));
    agents_.add_agent(std::move(agent));
  }
}

void Launcher::add_helper(pid_t pid, OutputDescriptors output, std::function<void(int)> on_exit) {
  output_.add_child(std::move(output));
  helpers_[pid] = std::move(on_exit);
}

void Launcher::kill_helper(pid_t pid) {
  if (helpers_.erase(pid) == 0) return;
  for (const pid_t descendant : list_descendants(pid)) ::kill(descendant, SIGKILL);
  ::killpg(pid, SIGKILL);
}

int Launcher::run(std::function<void()> on_job_end) {
  on_job_end_ = std::move(on_job_end);
  reap_children();
  loop_.run();
  return get_exit_status();
}

// timeout signals its command and then its process group. A script with a trap passes on what the whole group has got.
bool Launcher::is_duplicate_signal(const SignalEvent& event) {
  if (!is_termination_signal(event.number) && !is_user_signal(event.number)) return false;
  const auto is_in_own_group = [](pid_t pid) { return pid != 0 && ::getpgid(pid) == ::getpgrp(); };
  const auto entry = received_signals_.find(event.number);
  if (entry != received_signals_.end() && Clock::now() - entry->second.time < kDuplicateSignalInterval) {
    const pid_t first_pid = entry->second.sender_pid;
    if (first_pid == event.sender_pid ? read_process_name(first_pid).ends_with("timeout")
                                      : is_in_own_group(first_pid) || is_in_own_group(event.sender_pid))
      return true;
  }
  received_signals_[event.number] = {Clock::now(), event.sender_pid};
  return false;
}

void Launcher::handle_signal(int signal_number) {
  switch (signal_number) {
    case SIGCHLD:
      return reap_children();
    case SIGUSR1:
    case SIGUSR2:
      return forward_signal(signal_number);
    case SIGTSTP:
      suspend_timer_.start_after(kSuspendDelay);
      return forward_signal(SIGSTOP);
    case SIGCONT:
      suspend_timer_.cancel();
      if (!has_all_agents()) agents_.signal_agents(SIGCONT);
      return forward_signal(SIGCONT);
    case SIGHUP:
      // A terminal that closes sends it twice.
      if (interrupt_ || outcome_) return;
      [[fallthrough]];
    default:
      interrupt_job(get_signal_exit_status(signal_number), format_text("interrupted by signal {}", signal_number));
  }
}

// With its agent stopped too, one suspended host counts as paused, and all of them as a suspended job.
void Launcher::suspend_host() {
  if (!has_all_agents()) agents_.signal_agents(SIGSTOP);
  ::kill(::getpid(), SIGSTOP);
}

void Launcher::forward_signal(int signal_number) {
  agents_.broadcast_message(SignalRequest{signal_number, has_all_agents()});
}

void Launcher::interrupt_job(int exit_status, const std::string& text) {
  Duration timeout = kExitTimeout;
  if (interrupt_ || outcome_) {
    // Without the delayed request, the death of the ranks would be a failure that restarts the job.
    if (interrupt_timer_.is_running()) send_interrupt();
    forward_signal(SIGKILL);
    is_interrupt_repeated_ = true;
  } else {
    interrupt_ = {exit_status, text};
    timeout += convert_to_duration(job_.grace_period_s);
    interrupt_timer_.start_after(has_all_agents() ? Duration::zero() : kJoinInterruptDelay);
  }
  exit_timer_.start_no_later_than(Clock::now() + timeout);
  if (interrupt_ && !agents_.has_heard_all_agents()) abort_job(*interrupt_);
}

// The agents give up after about as long, and the ranks may then need the grace period.
void Launcher::wait_for_final_image() {
  if (!interrupt_ || outcome_ || is_interrupt_repeated_) return;
  exit_timer_.start_after(convert_to_duration(2 * job_.grace_period_s + job_.restart_timeout_s) + kExitTimeout);
}

void Launcher::send_interrupt() {
  interrupt_timer_.cancel();
  agents_.broadcast_message(InterruptRequest{interrupt_->exit_status, interrupt_->text});
}

void Launcher::reap_children() {
  bool has_lost_agent = false;
  while (const auto event = poll_child_event()) {
    if (const auto helper = helpers_.extract(event->pid)) helper.mapped()(event->wait_status);
    has_lost_agent |= agents_.handle_child_exit(event->pid, event->wait_status) && event->wait_status != 0;
  }
  if (helpers_.empty() && finish_timer_.is_running()) finish_timer_.start_after({});
  if (has_lost_agent)
    kill_descendants([this](pid_t pid) {
      return agents_.is_running_agent(pid) || helpers_.contains(pid) || is_inherited_process(pid);
    });
}

void Launcher::handle_diagnostic(const Diagnostic& report) {
  // The only agent in join mode repeats nothing, and its epochs start again if it joins the next job.
  if (report.epoch && *report.epoch <= diagnostic_epoch_ && !job_.is_join_mode) return;
  diagnostic_epoch_ = report.epoch.value_or(diagnostic_epoch_);
  output_.print_message(report.text);
}

void Launcher::handle_input_request(int agent_index, const InputRequest& request) {
  if (request.is_probe) return agents_.send_message(agent_index, InputReply{.epoch = request.epoch, .is_probe = true});
  if (request.epoch < input_epoch_ && !job_.is_join_mode) return;
  input_epoch_ = request.epoch;
  input_agent_index_ = agent_index;
  input_.request_input(request.offset, [this](std::string bytes) {
    agents_.send_message(input_agent_index_, InputReply{input_epoch_, std::move(bytes)});
  });
}

void Launcher::handle_output_sync(int agent_index, const OutputSyncMarker& marker) {
  queued_markers_[agent_index] = marker;
  start_output_sync();
}

void Launcher::start_output_sync() {
  if (queued_markers_.empty() || std::exchange(is_syncing_output_, true)) return;
  output_.sync_lines([this, markers = std::exchange(queued_markers_, {})](bool /*has_written*/) {
    loop_.post([this, markers] {
      for (const auto& [agent_index, marker] : markers) agents_.send_message(agent_index, marker);
      is_syncing_output_ = false;
      start_output_sync();
    });
  });
}

// As in any pipeline, a reader of stdout that exits ends the writer. No other error is worth the job.
void Launcher::handle_output_error(int descriptor, int error_number) {
  const bool is_stdout = descriptor == STDOUT_FILENO;
  if (is_stdout && error_number == EPIPE) {
    output_status_ = get_signal_exit_status(SIGPIPE);
    if (!interrupt_ && !outcome_) interrupt_job(output_status_, "");
    return;
  }
  report_output_loss(
      format_text("cannot write to {}: {}", is_stdout ? "stdout" : "stderr", std::strerror(error_number)),
      is_stdout ? STDERR_FILENO : STDOUT_FILENO);
}

void Launcher::report_output_loss(const std::string& text, int descriptor) {
  if (output_status_ == 0) output_status_ = kOutputLossStatus;
  output_.print_message(text, descriptor);
}

void Launcher::handle_job_end(const JobOutcome& outcome) {
  outcome_ = outcome;
  exit_timer_.cancel();
  if (on_job_end_) on_job_end_();
  // srun needs time to complete its job step.
  finish_timer_.start_after(helpers_.empty() ? Duration::zero() : kExitTimeout);
}

void Launcher::finish_job() {
  kill_descendants([this](pid_t pid) { return is_inherited_process(pid) && !helpers_.contains(pid); });
  if (!job_.checkpoint_directory.empty()) storage::remove_unused_overflow_directories();
  try {
    write_report_file(job_, *outcome_,
                      [this](int descriptor, const std::string& text) { output_.print_line(text, descriptor); });
  } catch (const Error& error) {
    report_output_loss(error.what());
  }
  // Only status 0 claims that the output is complete, so no failure report waits for a disk.
  if (get_exit_status() == 0) output_.request_sync();
  flush_output([this] {
    print_outcome();
    flush_output([this] { loop_.stop(); });
  });
  if (interrupt_) exit_timer_.start_after(kExitTimeout);
}

// Going through the event loop puts `on_flushed` after the handlers of the flush's errors.
void Launcher::flush_output(std::function<void()> on_flushed) {
  output_.flush([this, on_flushed = std::move(on_flushed)] { loop_.post(on_flushed); });
}

void Launcher::print_outcome() {
  output_.print_message(outcome_->text);
  if (outcome_->exit_status == 0 && output_status_ == kOutputLossStatus) {
    output_.print_message("the job succeeded, but a part of its output is lost");
  }
}

void Launcher::handle_exit_timeout() {
  // A forwarder thread that is blocked in a write cannot be joined.
  if (outcome_) std::_Exit(get_exit_status());
  abort_job(*interrupt_);
}

}  // namespace libra
