// Carries the streams of a remote agent to and from the launcher. While the launcher is unreachable, the job goes on
// and its output goes to a FallbackLog.
#pragma once

#include "agent/launcher_protocol.h"
#include "launcher/agent_process.h"
#include "launcher/relay_stream.h"
#include "process/descriptors.h"

namespace libra {

class AgentRelay {
 public:
  AgentRelay(EventLoop& loop, const JobDescription& job, AgentHandle agent, const RelaySender& send);

  void handle_message(const RelayMessage& message);
  // Runs every kRelayRetryInterval.
  void handle_tick();
  void set_launcher_reachable(bool is_reachable);
  // A path can lose the large packets of the output and still carry all others.
  bool is_output_unanswered() const;
  // Returns whether the agent has exited and all that it wrote is with the launcher or in the log.
  bool is_finished() const;
  // Whether the job has ended on this node with output that the launcher has not acknowledged.
  bool has_undelivered_result() const;
  // Returns the job's exit status if the launcher has not got it. A spare's can precede the last copy to the archive,
  // so it counts only if it is that of a failure.
  std::optional<int> find_unreported_exit_status() const;
  // Does what an unreachable launcher would have done last: writes the report file, and the outcome to the log.
  void log_outcome();

 private:
  AgentRelay(EventLoop& loop, const JobDescription& job, AgentHandle agent, const RelaySender& send, Pipe control_pipe,
             Pipe request_pipe);

  void handle_agent_message(ByteView bytes);
  void handle_launcher_message(ByteView bytes);
  void send_to_launcher(const AgentMessage& message);
  void advance_output_sync();
  void log_diagnostic();
  void report_output_loss(const std::string& text);
  void close_control_stream();

  const JobDescription& job_;
  FallbackLog log_;
  bool is_launcher_reachable_ = true;
  std::string unlogged_text_;  // the agent's last diagnostic
  std::optional<JobOutcome> outcome_;
  bool has_run_ranks_ = false;
  bool has_agent_exited_ = false;
  std::optional<OutputSyncMarker> unanswered_marker_;
  bool has_forwarded_marker_ = false;
  StreamReceiver control_receiver_;
  // The launcher's messages are passed on whole, so that the relay can add its own.
  StreamWriter agent_writer_;
  MessageStream launcher_messages_;
  StreamWriter control_writer_;
  MessageStream agent_messages_;
  StreamSender control_sender_;
  StreamSender output_sender_;
  StreamSender error_sender_;
};

}  // namespace libra
