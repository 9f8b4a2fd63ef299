#pragma once

#include <functional>
#include <optional>

#include "agent/launcher_protocol.h"
#include "transport/node_segment.h"

namespace libra {

struct RankStart {
  const Roster& roster;
  const NodeSegment& segment;
  int local_index;
  int control_descriptor;
  int lease_descriptor;  // -1 in a job without leases
};

// The processes behind the ranks of this node, by local index. One object serves all attempts of a job.
class RankProcesses {
 public:
  // `wait_status` is unknown if another launcher reaps the process.
  using ExitHandler = std::function<void(int local_index, std::optional<int> wait_status)>;

  virtual ~RankProcesses() = default;

  // `on_exit` runs once, from the event loop. Throws Error if the rank cannot start.
  virtual void start_rank(const RankStart& start, ExitHandler on_exit) = 0;
  // These two are valid until the rank's exit handler runs.
  virtual void send_signal(int local_index, int signal_number) = 0;
  virtual bool is_stopped(int local_index) const = 0;
  // Signals the ranks and all of their descendants.
  virtual void signal_all_processes(int signal_number) = 0;
  // Kills what remains of the ranks and their descendants. No exit handler runs afterwards.
  virtual void kill_remaining_processes() = 0;
  // Only ranks whose stdin comes from the launcher request input.
  virtual void handle_input_reply(const InputReply& /*reply*/) {}
};

}  // namespace libra
