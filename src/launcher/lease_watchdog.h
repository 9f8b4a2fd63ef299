// Stops the descendants of an agent whose lease has expired, from the agent's parent. The agent and each rank do that
// too, but they may all be paused while a process without the library, such as a wrapper's child, is not.
#pragma once

#include "launcher/agent_process.h"
#include "network/event_loop.h"

namespace libra {

class LeaseWatchdog {
 public:
  // Does nothing if `agent` has no lease page.
  LeaseWatchdog(EventLoop& loop, const AgentHandle& agent);

 private:
  void check_lease();
  double get_remaining_time_s() const { return lease_->get_page().expiry_time_s.load() - read_lease_clock_s(); }
  void stop_processes() const;

  pid_t agent_pid_;
  std::shared_ptr<LeaseMapping> lease_;
  Timer timer_;
};

}  // namespace libra
