#include "launcher/agent_relay.h"

#include <fcntl.h>

#include "agent/launcher_protocol.h"
#include "launcher/host_list.h"

namespace libra {

AgentRelay::AgentRelay(EventLoop& loop, AgentHandle agent, std::string log_path, const RelaySender& send)
    : AgentRelay(loop, std::move(agent), std::move(log_path), send, create_pipe()) {}

AgentRelay::AgentRelay(EventLoop& loop, AgentHandle agent, std::string log_path, const RelaySender& send,
                       Pipe control_pipe)
    : log_path_(std::move(log_path)),
      control_receiver_(loop, StreamId::kControl, std::move(agent.control.write_end), send),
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
    close_control_stream();
  }
}

void AgentRelay::retransmit_chunks() {
  for (StreamSender* sender : {&control_sender_, &output_sender_, &error_sender_}) sender->retransmit_chunk();
}

void AgentRelay::set_launcher_reachable(bool is_reachable) {
  if (std::exchange(is_launcher_reachable_, is_reachable) == is_reachable) return;
  if (!log_) log_.reset(::open(log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log_) log_ = open_null_device();
  for (StreamSender* sender : {&output_sender_, &error_sender_}) sender->divert_stream(is_reachable ? -1 : log_.get());
  write_log_text();
}

bool AgentRelay::is_finished() const {
  if (is_launcher_reachable_) return control_sender_.is_finished();
  return has_agent_exited_ && output_sender_.has_read_end() && error_sender_.has_read_end();
}

// Heartbeats are not queued for an unreachable launcher, so the queue stays bounded.
void AgentRelay::handle_agent_message(ByteView bytes) {
  const auto message = decode<AgentMessage>(bytes);
  if (std::holds_alternative<AgentHeartbeat>(message) && !is_launcher_reachable_) return;
  control_writer_.write_bytes(frame_message(bytes));
  if (const auto* diagnostic = std::get_if<Diagnostic>(&message)) unlogged_text_ = diagnostic->text;
  if (const auto* outcome = std::get_if<JobOutcome>(&message)) {
    unlogged_text_ = format_text("{}\nthe job ended with exit status {}", outcome->text, outcome->exit_status);
  }
  write_log_text();
}

void AgentRelay::write_log_text() {
  if (is_launcher_reachable_) return;
  for (const std::string& line : split_text(std::exchange(unlogged_text_, {}), "\n")) {
    write_blocking(log_.get(), "mpiexec: " + line + '\n');
  }
}

// The end of the control stream tells the launcher that it has all output.
void AgentRelay::close_control_stream() {
  if (has_agent_exited_ && output_sender_.is_finished() && error_sender_.is_finished())
    control_writer_.close_destination();
}

}  // namespace libra
