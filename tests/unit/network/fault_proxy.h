// A TCP proxy on the loopback interface that resets, corrupts and cuts the connections to one address.
#pragma once

#include <list>
#include <random>

#include "network/event_loop.h"
#include "network/socket.h"

namespace libra {

class FaultProxy {
 public:
  FaultProxy(EventLoop& loop, const Address& target);

  Address get_address() const { return get_socket_address(listening_socket_); }

  void reset_connections();
  // Flips one bit in every `mean_byte_count` bytes on average; 0 flips none.
  void set_corruption_interval(std::size_t mean_byte_count);
  // During a cut the kernel discards every packet for the proxy's sockets, so the peers' TCP really backs off.
  void set_cut(bool is_cut);
  // Some kernels require CAP_NET_ADMIN for a filter on a TCP socket.
  static bool is_cut_permitted();

  // The bytes that initiators have sent, up to a limit.
  const Bytes& get_recording() const { return recording_; }

 private:
  struct End {
    FileDescriptor socket;
    std::optional<Watch> watch;
    Bytes output;
  };
  using Relay = std::array<End, 2>;  // The initiator's end, then the target's.

  void accept_relay();
  bool forward_bytes(Relay& relay, int source_index);
  void corrupt_bytes(MutableByteView bytes);

  EventLoop& loop_;
  Address target_;
  FileDescriptor listening_socket_ = open_listening_socket(create_loopback_address());
  Watch watch_;
  std::list<Relay> relays_;
  std::mt19937_64 random_{1};
  std::size_t corruption_interval_ = 0;
  std::size_t corruption_offset_ = 0;
  Bytes recording_;
};

}  // namespace libra
