// Runs the LinkProtocol for one peer, a node or a rank, over sockets and an event loop.
#pragma once

#include "network/blockage_meter.h"
#include "network/bypass.h"
#include "network/connection.h"
#include "network/link_protocol.h"
#include "network/link_set.h"
#include "network/tcp_stall_detector.h"

namespace libra {

class Link;

// The state that the links of one set share.
struct LinkContext {
  // Tries to connect for as long as the result exists. The set passes the connection to Link::adopt_connection.
  using ConnectorFactory = std::function<std::shared_ptr<void>(int peer_index, std::uint64_t generation)>;
  // Runs for each connection that a link adopts.
  using BypassFactory = std::function<std::unique_ptr<Bypass>(Link& link, int peer_index, const SessionKeys& keys)>;

  EventLoop& loop;
  ConnectorFactory create_connector;
  LinkSet::MessageHandler message_handler;
  std::size_t read_window_size = FrameReader::kDefaultWindowSize;
  LinkSetConfig::BlockageHandler on_blocked;  // may be empty
  BypassFactory create_bypass;                // may be empty
  BufferPool pool;
  LinkCounters counters;
  std::size_t queued_byte_count = 0;
};

class Link {
 public:
  // Without a connection, the link keeps a descriptor in use for the next one, starting with `reserved_descriptor`.
  Link(LinkContext& context, int peer_index, FileDescriptor reserved_descriptor = {});

  MutableByteView append_message(std::size_t byte_count);
  void flush() { advance(Clock::now()); }
  void adopt_connection(Connection connection);
  // Neither may be called by a message handler.
  void reset_connection();
  void handle_bypass_event();
  void release_reserved_descriptor() { reserved_descriptor_.reset(); }
  // For references and acknowledgements. Only this object handles connections, input and output.
  LinkProtocol& get_protocol() { return protocol_; }

  // Whether the link is in its set's list of links to flush.
  bool is_dirty = false;

  std::size_t get_queued_byte_count() const { return queued_byte_count_; }
  bool is_acknowledged() const { return protocol_.is_acknowledged(); }

 private:
  void handle_events(std::uint32_t events);
  void handle_timer();
  bool read_input(TimePoint now);
  bool read_bypass(TimePoint now);
  void write_output(TimePoint now);
  void close_connection();
  void update_connector(TimePoint now);
  void measure_blockage(TimePoint now);
  void update_queued_byte_count();
  void advance(TimePoint now);

  LinkContext& context_;
  int peer_index_;
  LinkProtocol protocol_;
  std::size_t queued_byte_count_ = 0;
  FileDescriptor socket_;
  FileDescriptor reserved_descriptor_;  // Empty while there is a socket.
  std::optional<Watch> watch_;
  std::unique_ptr<Bypass> bypass_;
  // On the present socket.
  std::uint64_t read_byte_count_ = 0;
  std::uint64_t written_byte_count_ = 0;
  bool is_write_blocked_ = false;
  TcpStallDetector tcp_stall_detector_;
  bool is_tcp_stalled_ = false;  // Sampled by the timer.
  std::shared_ptr<void> connector_;
  std::optional<BlockageMeter> blockage_meter_;  // From the start of a connector until the link works again.
  Timer timer_;
};

}  // namespace libra
