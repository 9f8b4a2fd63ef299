#pragma once

#include <map>
#include <span>

#include "p2p/request.h"

namespace libra {

enum class WaitKind {
  kAll,   // a blocking call that needs every request
  kAny,   // a blocking call that needs one
  kTest,  // a call that returns in any case
};

// What a call of the program waits for: requests, or the message of a probe.
struct Wait {
  const char* call;
  WaitKind kind;
  std::span<Request* const> requests;
  const Envelope* probe = nullptr;
};

struct PeerTraffic {
  int rank;
  std::uint32_t sent_packet_count;
  std::uint32_t received_packet_count;
  bool has_backlog;
  bool has_active_receive;
};

struct SendBufferUsage {
  bool has_staged_any = false;                      // since MPI_Init
  std::map<int, std::int64_t> awaited_byte_counts;  // by destination, in SendAccount::kAwaited
};

class WaitObserver {
 public:
  virtual ~WaitObserver() = default;

  // Called when a wait cannot progress, and the agent has sent a message or there is no agent.
  virtual void handle_idle_wait(const Wait& wait) = 0;
};

}  // namespace libra
