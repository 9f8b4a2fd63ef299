// Carries the streams of a remote agent to and from the launcher. While the launcher is unreachable, the job goes on
// and its output goes to a file.
#pragma once

#include "launcher/agent_process.h"
#include "launcher/relay_stream.h"
#include "process/descriptors.h"

namespace libra {

class AgentRelay {
 public:
  AgentRelay(EventLoop& loop, AgentHandle agent, std::string log_path, const RelaySender& send);

  void handle_message(const RelayMessage& message);
  void retransmit_chunks();
  void set_launcher_reachable(bool is_reachable);
  // Returns whether the agent has exited and all that it wrote is with the launcher or in the file.
  bool is_finished() const;

 private:
  AgentRelay(EventLoop& loop, AgentHandle agent, std::string log_path, const RelaySender& send, Pipe control_pipe);

  void handle_agent_message(ByteView bytes);
  void write_log_text();
  void close_control_stream();

  std::string log_path_;
  FileDescriptor log_;
  bool is_launcher_reachable_ = true;
  std::string unlogged_text_;  // the agent's last diagnostic or outcome
  bool has_agent_exited_ = false;
  StreamReceiver control_receiver_;
  StreamWriter control_writer_;
  MessageStream agent_messages_;
  StreamSender control_sender_;
  StreamSender output_sender_;
  StreamSender error_sender_;
};

}  // namespace libra
