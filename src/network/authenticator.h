// Accepts connections and runs the responder's side of their handshakes.
//
// Each pending handshake holds one descriptor and under 1 KiB for at most 10 s. At the limit on their number, or when
// the process is out of descriptors, the oldest that has sent no hello is evicted, or else the oldest of all.
#pragma once

#include <list>

#include "network/connection.h"
#include "network/handshake.h"

namespace libra {

// The most descriptors that connections without an owner may hold: an eighth of the process's limit, up to 1,024.
std::size_t get_max_pending_connection_count();

class Authenticator {
 public:
  Authenticator(EventLoop& loop, const JobKey& key, FileDescriptor listening_socket,
                std::function<void(Connection connection)> handler);

 private:
  struct Pending {
    TimePoint deadline;
    std::optional<ResponderHandshake> handshake;
    std::unique_ptr<HandshakeSocket> socket;
  };

  void accept_connections();
  void add_pending(FileDescriptor socket);
  void recover_from_exhaustion();
  void evict_pending();
  void expire_pending();
  // These return whether the handshake is still pending.
  bool receive_hello(Pending& pending);
  bool receive_response(Pending& pending);

  EventLoop& loop_;
  JobKey key_;
  FileDescriptor listening_socket_;
  std::function<void(Connection connection)> handler_;
  std::size_t max_pending_count_ = get_max_pending_connection_count();
  std::list<Pending> pending_;  // Oldest first.
  Watch watch_;
  Timer expiry_timer_;
  Timer accept_timer_;
};

}  // namespace libra
