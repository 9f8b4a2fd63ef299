// Moves the connections of one rank's links to an Endpoint, where the path to the peer works.
//
// Each connection starts on its socket. Both ends announce their address on the link, and exchange probes. If a stream
// fails or stalls, the link reconnects and so is on TCP again; the next announcement then waits four times as long as
// the previous one, so that a fabric that passes probes but not data costs little.
#pragma once

#include <functional>
#include <map>

#include "fabric/endpoint.h"
#include "network/link.h"

namespace libra::fabric {

class StreamSet : private Endpoint::Handler {
 public:
  struct Handlers {
    // The peer passes `announcement` to handle_announcement.
    std::function<void(int peer_rank, ByteView announcement)> send_announcement;
    std::function<void(const std::string& text)> on_error;
    std::function<void(std::size_t byte_count)> on_sent;
    std::function<void()> on_first_use;  // of each endpoint
  };

  StreamSet(EventLoop& loop, Handlers handlers);
  ~StreamSet();

  // A LinkContext::BypassFactory. `link` exists for as long as this object is in use.
  std::unique_ptr<Bypass> create_bypass(Link& link, int peer_rank, const SessionKeys& keys);
  void handle_announcement(int peer_rank, ByteView announcement);

  void attach_endpoint(std::unique_ptr<Endpoint> endpoint);
  // Resets the connections that may have used the endpoint. The result is null if there is none.
  std::unique_ptr<Endpoint> detach_endpoint();

  // Returns whether anything progressed.
  bool poll();
  // Call it before each wait for the loop's descriptor. Returns the timeout for that wait.
  Duration prepare_sleep(Duration timeout);
  // Whether there are connections, and the sockets of all of them are idle.
  bool has_all_traffic() const;

 private:
  class Connection;

  struct Peer {
    Link* link = nullptr;
    Connection* connection = nullptr;  // the link's present one
    TimePoint next_start_time;
    Duration start_delay{};
  };

  void handle_packet(ByteView packet) override;
  void handle_send_completion(std::uint64_t send_id, bool has_succeeded) override;
  void retry_connections();

  EventLoop& loop_;
  Handlers handlers_;
  std::unique_ptr<Endpoint> endpoint_;
  std::optional<Watch> watch_;
  std::map<int, Peer> peers_;  // by rank
  bool has_used_endpoint_ = false;
  bool has_waiting_connection_ = false;  // one that is blocked or has failed
};

}  // namespace libra::fabric
