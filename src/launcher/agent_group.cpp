#include "launcher/agent_group.h"

#include <algorithm>
#include <csignal>
#include <map>

#include "process/process_tree.h"

namespace libra {
namespace {

constexpr Duration kObservationInterval = std::chrono::milliseconds(250);

}  // namespace

AgentGroup::AgentGroup(EventLoop& loop, const JobDescription& job, Handlers handlers)
    : loop_(loop),
      job_(job),
      handlers_(std::move(handlers)),
      silence_timer_(loop, kObservationInterval, [this](Duration time) { observe_agents(time); }) {}

void AgentGroup::add_agent(AgentHandle handle) {
  const int index = get_agent_count();
  AgentState& agent = agents_.emplace_back();
  std::tie(agent.slot, agent.host_name, agent.pid) = std::tie(handle.slot, handle.host_name, handle.pid);
  agent.stream.emplace(
      loop_, std::move(handle.control),
      [this, index](ByteView bytes) { handle_message(index, decode<AgentMessage>(bytes)); },
      [this, &agent] {
        agent.is_closed = true;
        check_for_end();
      });
}

void AgentGroup::send_message(int agent_index, const LauncherMessage& message) {
  if (!agents_[agent_index].is_closed) agents_[agent_index].stream->send_message(encode(message));
}

void AgentGroup::broadcast_message(const LauncherMessage& message) {
  for (int index = 0; index < get_agent_count(); ++index) send_message(index, message);
}

void AgentGroup::signal_agents(int signal_number) const {
  for (const AgentState& agent : agents_) {
    if (agent.pid != 0) ::kill(agent.pid, signal_number);
  }
}

bool AgentGroup::handle_child_exit(pid_t pid, int wait_status) {
  const auto agent = std::ranges::find(agents_, pid, &AgentState::pid);
  if (agent == agents_.end()) return false;
  agent->pid = 0;
  if (wait_status != 0) record_loss(*agent, convert_to_exit_status(wait_status), describe_exit(wait_status));
  check_for_end();
  return true;
}

void AgentGroup::kill_agents(const JobOutcome& outcome) {
  fallback_outcome_ = outcome;
  std::ranges::for_each(agents_, kill_agent);
  check_for_end();
}

bool AgentGroup::is_running_agent(pid_t pid) const {
  return std::ranges::find(agents_, pid, &AgentState::pid) != agents_.end();
}

bool AgentGroup::has_heard_all_agents() const {
  const int node_count = job_.placement.get_node_count();
  return std::ranges::all_of(
      agents_, [&](const AgentState& agent) { return agent.has_sent_message || agent.slot >= node_count; });
}

void AgentGroup::handle_message(int agent_index, const AgentMessage& message) {
  AgentState& agent = agents_[agent_index];
  agent.has_sent_message = true;
  agent.silence = {};
  if (const auto* report = std::get_if<Diagnostic>(&message)) {
    agent.restart_epoch = std::max(agent.restart_epoch, report->epoch.value_or(0));
    if (report->epoch > last_restart_epoch_) loss_outcome_.reset();
    last_restart_epoch_ = std::max(last_restart_epoch_, report->epoch.value_or(0));
    handlers_.on_diagnostic(*report);
  }
  if (const auto* request = std::get_if<InputRequest>(&message)) handlers_.on_input_request(agent_index, *request);
  if (const auto* loss = std::get_if<OutputLoss>(&message)) handlers_.on_output_loss(*loss);
  if (const auto* marker = std::get_if<OutputSyncMarker>(&message)) handlers_.on_output_sync(agent_index, *marker);
  if (const auto* failure = std::get_if<ArchiveFailure>(&message)) agent.archive_error_text = failure->text;
  if (const auto* state = std::get_if<FlushNotice>(&message)) agent.has_pending_output = state->is_pending;
  if (std::holds_alternative<FinalImageNotice>(message)) handlers_.on_final_image();
  has_job_started_ |= std::holds_alternative<StartNotice>(message);
  is_archived_ |= std::holds_alternative<ArchiveSuccess>(message);
  is_checkpoint_known_ |= std::holds_alternative<CheckpointNotice>(message);
  if (const auto* outcome = std::get_if<JobOutcome>(&message)) {
    agent.outcome = *outcome;
    has_outcome_ = true;
  }
}

void AgentGroup::observe_agents(Duration observed_time) {
  const Duration timeout = get_launcher_silence_timeout(job_);
  const Duration remote_timeout = timeout + convert_to_duration(job_.restart_timeout_s);
  // The job may run on after the outcome of a spare or of a replaced node, also while this launcher is cut off.
  const bool is_ending = is_job_over() || std::ranges::any_of(agents_, [this](const AgentState& agent) {
                           return agent.outcome && is_last_attempt_node(agent);
                         });
  for (AgentState& agent : agents_) {
    agent.silence += observed_time;
    if (has_outcome_ && agent.silence > (is_ending ? timeout : remote_timeout) && !agent.has_exited())
      abandon_agent(agent);
  }
  if (is_job_over()) interrupt_late_agents(observed_time);
  const auto is_lost = [&](const AgentState& agent) {
    return agent.pid == 0 && (agent.is_closed || agent.has_relay_exited || agent.silence > remote_timeout);
  };
  if (!has_ended_ && std::ranges::all_of(agents_, is_lost) && (has_outcome_ || has_heard_all_agents())) {
    for (AgentState& agent : agents_) {
      if (has_outcome_ && agent.has_relay_exited && !agent.has_exited()) abandon_agent(agent);
    }
    kill_agents(describe_loss_of_all_agents(remote_timeout));
  }
  check_for_end();
}

JobOutcome AgentGroup::describe_loss_of_all_agents(Duration timeout) const {
  const auto has_ended = [](const AgentState& agent) { return agent.is_closed || agent.has_relay_exited; };
  return add_resume_hint(
      {1, std::ranges::all_of(agents_, has_ended)
              ? "the agents of all nodes have been killed"
              : format_text("every remaining node has been unreachable for {:.0f} s", convert_to_seconds(timeout))});
}

JobOutcome AgentGroup::add_resume_hint(JobOutcome outcome) const {
  const std::string resume_hint = job_.format_resume_hint(is_checkpoint_known_);
  if (!resume_hint.empty()) outcome.text += '\n' + resume_hint;
  return outcome;
}

bool AgentGroup::is_last_attempt_node(const AgentState& agent) const {
  return is_in_last_attempt(agent) && (last_restart_epoch_ > 0 || agent.slot < job_.placement.get_node_count());
}

void AgentGroup::abandon_agent(AgentState& agent) {
  const bool is_remote = agent.pid == 0;
  if (is_last_attempt_node(agent) && is_remote && select_outcome()->exit_status == 0) {
    agent.has_pending_output = false;
    handlers_.on_output_loss(
        {format_text("node {} ({}) is unreachable, so its last output is missing; see the log on that host", agent.slot,
                     agent.host_name)});
  }
  kill_agent(agent);
}

// A replaced agent that resumes after the others have exited would wait for them until the restart timeout. Unlike
// SIGKILL, the request lets an agent write its pending output, and one that knows the outcome ignores it.
void AgentGroup::interrupt_late_agents(Duration observed_time) {
  const Duration timeout = get_launcher_silence_timeout(job_);
  const Duration previous_time = std::exchange(time_since_job_end_, time_since_job_end_ + observed_time);
  if (previous_time > timeout || time_since_job_end_ <= timeout) return;
  for (int index = 0; index < get_agent_count(); ++index) {
    if (!agents_[index].outcome) send_message(index, InterruptRequest{1, "the job has ended on the other nodes"});
  }
}

// An outcome other than success can come from agents that the job went on without. It is final once every node of the
// last attempt has one, or once the remaining agents are too few for an attempt and fewer than its agents with an
// outcome.
bool AgentGroup::is_job_over() const {
  const auto is_finished = [this](const AgentState& agent) { return agent.outcome || !is_in_last_attempt(agent); };
  if (std::ranges::all_of(agents_, is_finished)) return true;
  int outcome_count = 0;
  int remaining_count = 0;
  for (const AgentState& agent : agents_) {
    if (agent.outcome && agent.outcome->exit_status == 0) return true;
    if (agent.outcome && is_in_last_attempt(agent)) ++outcome_count;
    if (!agent.outcome && !agent.is_closed) ++remaining_count;
  }
  return remaining_count < std::min(outcome_count, job_.placement.get_node_count());
}

void AgentGroup::record_loss(const AgentState& agent, int exit_status, const std::string& reason) {
  if (loss_outcome_) return;
  loss_outcome_ = {exit_status, format_text("node {} ({}) failed: agent {}", agent.slot, agent.host_name, reason)};
}

void AgentGroup::kill_agent(AgentState& agent) {
  if (agent.pid != 0) ::kill(std::exchange(agent.pid, 0), SIGKILL);
  agent.is_closed = true;
}

void AgentGroup::check_for_end() {
  // The others would wait for the join timeout. A launcher with several agents is not in join mode, so none can rerun.
  // An agent that has sent a message may have joined, and then the job starts without further delay.
  const bool is_forming = !has_job_started_ && last_restart_epoch_ == 0 && !has_outcome_;
  const auto has_failed_to_start = [&](const AgentState& agent) {
    const bool has_missed_start =
        !agent.has_sent_message || (is_forming && agent.silence > get_launcher_silence_timeout(job_));
    return agent.has_exited() && has_missed_start && agent.slot < job_.placement.get_node_count();
  };
  if (loss_outcome_ && std::ranges::any_of(agents_, has_failed_to_start)) std::ranges::for_each(agents_, kill_agent);
  if (has_ended_ || !std::ranges::all_of(agents_, &AgentState::has_exited)) return;
  has_ended_ = true;
  if (has_outcome_ && select_outcome()->exit_status == 0) report_unwritten_output();
  record_loss(agents_.front(), 1, "exited without a result");
  // An agent's exit can be reaped before its CheckpointNotice is read, so the hint is added only now.
  loss_outcome_ = add_resume_hint(*loss_outcome_);
  handlers_.on_ended(add_archive_failure(select_outcome().value_or(fallback_outcome_.value_or(*loss_outcome_))));
}

void AgentGroup::report_unwritten_output() const {
  for (const AgentState& agent : agents_) {
    if (!agent.has_pending_output || !is_in_last_attempt(agent)) continue;
    handlers_.on_output_loss(
        {format_text("node {} ({}) was lost before it had written its last output", agent.slot, agent.host_name)});
  }
}

JobOutcome AgentGroup::add_archive_failure(JobOutcome outcome) const {
  // A node that the job went on without cannot reach the others for its last copy.
  const auto failed_agent = std::ranges::find_if(agents_, [&](const AgentState& agent) {
    return !agent.archive_error_text.empty() && is_in_last_attempt(agent) && agent.outcome &&
           agent.outcome->exit_status == outcome.exit_status;
  });
  std::string error_text = failed_agent == agents_.end() ? "" : failed_agent->archive_error_text;
  // A spare reports the success of the ranks before the last copy. In join mode it is this launcher's only agent.
  const bool needs_copy = outcome.exit_status == 0 && !job_.archive_directory.empty() && agents_.size() > 1;
  if (error_text.empty() && needs_copy && !is_archived_) {
    error_text = format_text(
        "cannot copy the last checkpoint to --archive-dir {}, so --checkpoint-dir {} may have the only copy: no node "
        "has "
        "completed the copy",
        job_.archive_directory, job_.checkpoint_directory);
    outcome = fallback_outcome_.value_or(*loss_outcome_);
  }
  if (error_text.empty()) return outcome;
  outcome.text = error_text + (outcome.text.empty() ? "" : "\n") + outcome.text;
  if (outcome.exit_status == 0) outcome.exit_status = 1;
  return outcome;
}

// A node that the job went on without has an outcome of its own. Success is the outcome of a whole last attempt;
// otherwise the largest set of agents that agree determines the job's outcome, and that attempt's nodes come first.
std::optional<JobOutcome> AgentGroup::select_outcome() const {
  std::optional<JobOutcome> selected;
  std::map<Bytes, int> agent_counts;
  for (const AgentState& agent : agents_) {
    if (agent.outcome) ++agent_counts[encode(*agent.outcome)];
  }
  std::pair highest_priority(false, 0);
  for (const AgentState& agent : agents_) {
    if (!agent.outcome) continue;
    if (agent.outcome->exit_status == 0) return agent.outcome;
    const std::pair priority(is_in_last_attempt(agent), agent_counts[encode(*agent.outcome)]);
    if (priority > highest_priority) std::tie(highest_priority, selected) = std::tie(priority, agent.outcome);
  }
  return selected;
}

}  // namespace libra
