#pragma once

#include <array>
#include <deque>
#include <optional>
#include <thread>

#include "transport/control_socket.h"
#include "transport/node_segment.h"

namespace libra {

// A rank's connection to its agent: the node segment, the control socket and the heartbeat thread.
// A process that no agent started gets a private segment and is a one-rank job.
class AgentConnection {
 public:
  // Reads the inherited descriptors from the environment. The object must live until the process exits.
  AgentConnection();
  // A rank without an agent on an existing segment, so that one process can run several ranks.
  AgentConnection(NodeSegment segment, int rank) : segment_(std::move(segment)), rank_(rank) {}

  const NodeSegment& get_segment() const { return segment_; }
  int get_rank() const { return rank_; }
  int get_local_index() const { return segment_.get_local_index(rank_); }
  RankStatus& get_status() const { return segment_.get_rank_status(get_local_index()); }
  bool has_agent() const { return socket_.has_value(); }

  // Does nothing without an agent.
  void send_message(ControlService service, ByteView body, int attachment = -1) const;
  // See ControlSocket::send_descriptor.
  bool send_descriptor(ControlService service, int attachment) const {
    return socket_ && socket_->send_descriptor(service, attachment);
  }
  // Whether the agent has sent a message since the last receive_message.
  bool has_notification() const { return get_status().notification_count.load() != seen_notification_count_; }
  // Whether receive_message may return a message.
  bool has_messages() const { return has_notification() || !received_messages_.empty(); }
  // Returns the next message of `service`. Makes a system call only after a notification, so it suits polling loops.
  std::optional<ControlMessage> receive_message(ControlService service);

 private:
  std::optional<ControlSocket> socket_;
  NodeSegment segment_;
  int rank_ = 0;
  std::uint32_t seen_notification_count_ = 0;
  std::deque<ControlMessage> received_messages_;
};

}  // namespace libra
