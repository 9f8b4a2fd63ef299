#include "launcher/agent_relay.h"

#include <syslog.h>

#include "agent/stops/stop_scheduler.h"
#include "launcher/report_file.h"

namespace libra {

AgentRelay::AgentRelay(EventLoop& loop, const JobDescription& job, AgentHandle agent, const RelaySender& send)
    : AgentRelay(loop, job, std::move(agent), send, create_pipe(), create_pipe()) {}

AgentRelay::AgentRelay(EventLoop& loop, const JobDescription& job, AgentHandle agent, const RelaySender& send,
                       Pipe control_pipe, Pipe request_pipe)
    : job_(job),
      log_(job, agent.slot,
           [this, slot = agent.slot](const std::string& cause) {
             report_output_loss(format_text("node {} ({}) lost output while the launcher was unreachable: {}", slot,
                                            get_host_name(), cause));
           }),
      control_receiver_(loop, StreamId::kControl, std::move(request_pipe.write_end), send),
      agent_writer_(loop, std::move(agent.control.write_end)),
      launcher_messages_(loop, {std::move(request_pipe.read_end)},
                         std::bind_front(&AgentRelay::handle_launcher_message, this),
                         [this] { agent_writer_.close_destination(); }),
      control_writer_(loop, std::move(control_pipe.write_end)),
      agent_messages_(
          loop, {std::move(agent.control.read_end)}, [this](ByteView bytes) { handle_agent_message(bytes); },
          [this] {
            has_agent_exited_ = true;
            close_control_stream();
          }),
      control_sender_(loop, StreamId::kControl, std::move(control_pipe.read_end), send),
      output_sender_(loop, StreamId::kOutput, std::move(agent.output.output), send),
      error_sender_(loop, StreamId::kError, std::move(agent.output.error), send) {}

void AgentRelay::handle_message(const RelayMessage& message) {
  if (const auto* chunk = std::get_if<StreamChunk>(&message)) control_receiver_.handle_chunk(*chunk);
  if (const auto* acknowledgement = std::get_if<StreamAcknowledgement>(&message)) {
    for (StreamSender* sender : {&control_sender_, &output_sender_, &error_sender_}) {
      sender->handle_acknowledgement(*acknowledgement);
    }
    advance_output_sync();
    close_control_stream();
  }
}

void AgentRelay::handle_tick() {
  for (StreamSender* sender : {&control_sender_, &output_sender_, &error_sender_}) sender->retransmit_chunk();
  // A slow reader can hold up the output of an agent that has exited, and the launcher does not wait for a silent node.
  if (has_agent_exited_ && control_writer_.is_open() && control_writer_.is_flushed())
    send_to_launcher(AgentHeartbeat());
}

void AgentRelay::send_to_launcher(const AgentMessage& message) {
  control_writer_.write_bytes(frame_message(encode(message)));
}

void AgentRelay::set_launcher_reachable(bool is_reachable) {
  if (std::exchange(is_launcher_reachable_, is_reachable) == is_reachable) return;
  if (!is_reachable) log_.append_message("the launcher is unreachable, so the output of this node continues here");
  for (StreamSender* sender : {&output_sender_, &error_sender_}) {
    is_reachable ? sender->stop_diversion() : sender->start_diversion(log_);
  }
  advance_output_sync();
  log_diagnostic();
}

bool AgentRelay::is_output_unanswered() const {
  return std::max(output_sender_.get_unanswered_time(), error_sender_.get_unanswered_time()) >
         get_launcher_silence_timeout(job_);
}

bool AgentRelay::is_finished() const {
  if (is_launcher_reachable_) return control_sender_.is_finished();
  return has_agent_exited_ && output_sender_.has_read_end() && error_sender_.has_read_end();
}

bool AgentRelay::has_undelivered_result() const {
  return outcome_ && (output_sender_.has_undelivered_bytes() || error_sender_.has_undelivered_bytes());
}

// Heartbeats are not queued for an unreachable launcher, so the queue stays bounded.
void AgentRelay::handle_agent_message(ByteView bytes) {
  const auto message = decode<AgentMessage>(bytes);
  if (std::holds_alternative<AgentHeartbeat>(message) && !is_launcher_reachable_) return;
  if (const auto* marker = std::get_if<OutputSyncMarker>(&message)) {
    unanswered_marker_ = *marker;
    has_forwarded_marker_ = false;
    for (StreamSender* sender : {&output_sender_, &error_sender_}) sender->set_mark();
    return advance_output_sync();
  }
  send_to_launcher(message);
  if (const auto* diagnostic = std::get_if<Diagnostic>(&message)) {
    unlogged_text_ = diagnostic->text;
    has_run_ranks_ |= diagnostic->epoch.has_value();
  }
  has_run_ranks_ |= std::holds_alternative<StartNotice>(message);
  if (const auto* outcome = std::get_if<JobOutcome>(&message)) outcome_ = *outcome;
  log_diagnostic();
}

void AgentRelay::handle_launcher_message(ByteView bytes) {
  const auto message = decode<LauncherMessage>(bytes);
  const auto* marker = std::get_if<OutputSyncMarker>(&message);
  if (marker != nullptr && unanswered_marker_ && marker->id == unanswered_marker_->id) unanswered_marker_.reset();
  agent_writer_.write_bytes(frame_message(bytes));
}

// The marker must not overtake the output. For an unreachable launcher, the relay syncs the log and answers.
void AgentRelay::advance_output_sync() {
  if (!unanswered_marker_) return;
  const bool is_output_delivered = output_sender_.advance_to_mark();
  if (!error_sender_.advance_to_mark() || !is_output_delivered) return;
  if (!is_launcher_reachable_) {
    log_.sync_files();
    handle_launcher_message(encode(LauncherMessage(*unanswered_marker_)));
  } else if (!std::exchange(has_forwarded_marker_, true)) {
    send_to_launcher(*unanswered_marker_);
  }
}

void AgentRelay::log_diagnostic() {
  if (!is_launcher_reachable_) log_.append_message(std::exchange(unlogged_text_, {}));
}

std::optional<int> AgentRelay::find_unreported_exit_status() const {
  if (is_launcher_reachable_ || !outcome_) return std::nullopt;
  const int exit_status = outcome_->exit_status;
  const bool is_failure = exit_status != 0 && exit_status != kStoppedExitStatus;
  return has_run_ranks_ || is_failure ? std::optional(exit_status) : std::nullopt;
}

void AgentRelay::log_outcome() {
  if (is_launcher_reachable_ || !outcome_) return;
  const JobOutcome& outcome = *outcome_;
  std::string loss_text = log_.has_lost_bytes() ? "a part of this node's output is lost\n" : "";
  try {
    write_report_file(job_, outcome, [this](int, const std::string& line) { log_.append_bytes(line + '\n'); });
  } catch (const Error& error) {
    loss_text += format_text("{}\n", error.what());
  }
  const int exit_status = outcome.exit_status == 0 && !loss_text.empty() ? kOutputLossStatus : outcome.exit_status;
  log_.append_message(format_text("{}{}\nthe job ended with exit status {}", loss_text, outcome.text, exit_status));
}

// The launcher may never return, and then the system log is all that remains.
void AgentRelay::report_output_loss(const std::string& text) {
  ::syslog(LOG_USER | LOG_ERR, "%s", text.c_str());
  send_to_launcher(OutputLoss{text});
}

// The end of the control stream tells the launcher that it has all output.
void AgentRelay::close_control_stream() {
  if (has_agent_exited_ && output_sender_.is_finished() && error_sender_.is_finished())
    control_writer_.close_destination();
}

}  // namespace libra
