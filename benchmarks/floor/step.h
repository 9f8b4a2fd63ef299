// The two parts of a host's timestep: the exchange with its neighbors, and the sum.
#pragma once

#include <poll.h>

#include <functional>

#include "common/buffer.h"
#include "common/payload.h"
#include "connections.h"
#include "schedule.h"

namespace benchmarks {

struct PeerTraffic {
  std::size_t outgoing_byte_count = 0;
  std::size_t incoming_byte_count = 0;
};

// Maps each other host next to `host_index`, on a periodic row-major grid, to the bytes exchanged with it per step.
// Faces for one host travel as one message.
std::map<int, PeerTraffic> list_neighbors(const std::vector<int>& grid, const std::vector<int>& face_byte_counts,
                                          int host_index);

class Exchange {
 public:
  Exchange(const Connections& connections, const std::map<int, PeerTraffic>& neighbors, int host_index);

  // Sends and receives all faces concurrently, and returns the number of wrong words.
  // `on_received` runs whenever one peer's bytes are complete.
  std::int64_t exchange_faces(const Step& step, const std::function<void()>& on_received = {});

 private:
  struct Transfer {
    int peer;
    Buffer outgoing;
    Buffer incoming;
    std::span<const std::byte> unsent;
    std::span<std::byte> unreceived;
  };

  static void advance_transfer(Transfer& transfer, pollfd& entry);
  bool wait_for_sockets();

  int host_index_;
  int timeout_s_;
  std::vector<Transfer> transfers_;
  std::vector<pollfd> poll_entries_;
};

std::uint64_t compute_sum(const Connections& connections, const Schedule& schedule, std::uint64_t term);

}  // namespace benchmarks
