// One blocking TCP connection to each peer. Every operation throws after the timeout.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace benchmarks {

struct NetworkOptions {
  // HOST or HOST:PORT, by host index.
  std::vector<std::string> hosts;
  int host_index = 0;
  int port = 0;
  std::string listen_address = "0.0.0.0";
  // Empty for the system's default.
  std::string congestion_control;
  int timeout_s = 120;
};

class Connections {
 public:
  // Connects to the peers with a lower index, and accepts the others.
  Connections(NetworkOptions options, const std::set<int>& peers);

  int get_descriptor(int peer) const { return sockets_.at(peer).get(); }
  int get_timeout_s() const { return options_.timeout_s; }

  void send_word(int peer, std::uint64_t word) const;
  std::uint64_t receive_word(int peer) const;

 private:
  std::pair<std::string, std::string> get_host_and_port(int host_index) const;
  libra::FileDescriptor create_socket() const;
  libra::FileDescriptor create_listener() const;
  libra::FileDescriptor connect_to_peer(int peer) const;
  void accept_peer(int listener, const std::set<int>& peers);

  NetworkOptions options_;
  std::map<int, libra::FileDescriptor> sockets_;
};

}  // namespace benchmarks
