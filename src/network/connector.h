// Makes connection attempts to one address until one is authenticated.
//
// TCP repeats a lost SYN after 1, 3 and 7 s, too slowly for the end of a cut, so a new attempt starts every 0.4 s.
// Earlier attempts continue beside it, the oldest for 10 s, so a slow path or peer still completes one. Only the
// first attempt that gets a valid challenge responds to it, so the peer sees at most one connection.
#pragma once

#include <list>

#include "network/connection.h"
#include "network/handshake.h"

namespace libra {

class Connector {
 public:
  static constexpr std::size_t kMaxAttemptCount = 4;
  // Limits the rate of connections to a peer that accepts and then closes them.
  static constexpr Duration kReconnectDelay = std::chrono::milliseconds(10);
  static Duration select_start_delay(std::uint64_t generation) {
    return generation == 1 ? Duration::zero() : kReconnectDelay;
  }

  // Handlers run from the loop.
  struct Handlers {
    std::function<void(Connection connection)> on_connection;  // Runs once; may destroy the connector.
    std::function<void(ConnectError error)> on_error;          // Optional; may destroy the connector.
  };

  Connector(EventLoop& loop, const JobKey& key, const Address& address, const ConnectionIdentity& identity,
            Duration start_delay, Handlers handlers);

 private:
  struct Attempt {
    InitiatorHandshake handshake;
    TimePoint start_time;
    bool has_sent_hello = false;
    std::unique_ptr<HandshakeSocket> socket;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  void start_attempt();
  void send_hello(AttemptIterator attempt);
  void receive_challenge(AttemptIterator attempt);
  void complete_attempt(AttemptIterator attempt, const InitiatorHandshake::Result& result);
  void fail_attempt(AttemptIterator attempt, ConnectError error);

  EventLoop& loop_;
  JobKey key_;
  Address address_;
  ConnectionIdentity identity_;
  Handlers handlers_;
  std::list<Attempt> attempts_;  // Oldest first.
  Duration retry_delay_ = kReconnectDelay;
  Timer timer_;
};

}  // namespace libra
