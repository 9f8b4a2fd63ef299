#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "p2p/wait_observer.h"

namespace libra {

class PacketHub;
class TaskList;
class WaitLoop;

// What a WaitObserver reads from the engine for its reports.
class EngineInspector {
 public:
  EngineInspector(PacketHub& hub, const TaskList& tasks, WaitLoop& loop) : hub_(hub), tasks_(tasks), loop_(loop) {}

  // The pending operations of each collective task.
  std::vector<std::vector<PendingOperation>> list_task_operations() const;
  // The latest collective calls.
  std::vector<PendingCall> list_pending_calls(std::size_t max_count) const;
  // The destinations of the messages in the send buffer.
  std::set<int> list_staged_destinations() const;
  SendBufferUsage get_send_buffer_usage() const;
  std::vector<PeerTraffic> list_peer_traffic() const;
  // The stalled blocking calls of all threads; empty unless Engine::is_multithreaded.
  std::span<const Wait* const> get_thread_waits() const;
  // Changes whenever an operation starts, a send or a receive of the program completes, or a receive gets a fragment.
  std::uint64_t count_operation_events() const;
  // The CPU time of polling; see PollingMeter.
  void enable_polling_meter() const;
  Duration get_polling_time() const;

  // Names the limit that keeps a standard send from completing, and the remedy.
  std::string describe_buffering_limit(const PendingOperation& send) const;

 private:
  PacketHub& hub_;
  const TaskList& tasks_;
  WaitLoop& loop_;
};

}  // namespace libra
