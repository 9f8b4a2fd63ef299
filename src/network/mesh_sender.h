// The outgoing connection of a Mesh to one address. It carries frames one way and has no acknowledgements.
#pragma once

#include <deque>

#include "network/connector.h"
#include "network/mesh.h"
#include "network/tcp_stall_detector.h"

namespace libra {

// The state that the senders of a Mesh share.
struct MeshContext {
  EventLoop& loop;
  JobKey key;
  ConnectionIdentity identity;
  Mesh::Handlers handlers;
};

class MeshSender {
 public:
  MeshSender(const MeshContext& context, const Address& destination) : context_(context), destination_(destination) {}

  void send(ByteView message);
  void keep_open();
  bool is_flushed() const { return queue_.empty() || (!socket_ && has_failed_); }
  // Returns whether the sender has been unused for long enough to be destroyed.
  bool is_expired(TimePoint now) const;
  // Resets the connection. An orderly close is reserved for the end of the process; see Mesh::has_peer_closed().
  void close_connection();

 private:
  struct QueuedFrame {
    Bytes bytes;
    TimePoint send_time;
  };

  void start_connector(Duration delay);
  void adopt_connection(Connection connection);
  void handle_connect_error(ConnectError error);
  void handle_events(std::uint32_t events);
  void write_frames();
  void discard_old_frames();
  void pop_frame();

  const MeshContext& context_;
  Address destination_;
  std::deque<QueuedFrame> queue_;
  std::size_t queued_byte_count_ = 0;
  TimePoint last_send_time_;
  TimePoint keep_deadline_;  // From keep_open().
  bool has_failed_ = false;  // Whether the last connection attempt did.
  std::unique_ptr<Connector> connector_;

  // The current connection.
  FileDescriptor socket_;
  std::optional<Watch> watch_;
  FrameKey key_;
  TcpStallDetector tcp_stall_detector_;
  std::uint64_t written_frame_count_ = 0;
  std::size_t written_byte_count_ = 0;  // Of the first queued frame.
};

}  // namespace libra
