#pragma once

#include <functional>
#include <map>
#include <optional>

#include "agent/images/input_position.h"
#include "agent/launcher_protocol.h"
#include "agent/resources/rank_size_meter.h"
#include "agent/routing/host_segments.h"
#include "agent/signals/node_signal_state.h"
#include "image/image_protocol.h"
#include "process/partial_lines.h"
#include "transport/control_socket.h"
#include "transport/lease_page.h"

namespace libra {

struct RankStart {
  const Roster& roster;
  const HostSegments& segments;
  int local_index;
  ControlSocket control_socket;             // the rank's end
  FileDescriptor lease_file;                // empty in a job without leases
  std::optional<ImageSocket> image_socket;  // the rank's end, if the job takes or restores images
  bool is_restore = false;                  // the process restores the image that waits in that socket
  InputPosition input_position;             // where that image continues
  PartialLines partial_lines;               // likewise

  int get_rank() const { return segments.get_first_rank() + local_index; }
  const NodeSegment& get_segment() const { return segments.get_segment(local_index); }
};

// The processes behind the ranks of this node, by local index. One object serves all attempts of a job.
class RankProcesses {
 public:
  // Each runs at most once, from the event loop.
  struct RankHandlers {
    std::function<void()> on_start;
    std::function<void(const std::string& error)> on_start_error;
    // `wait_status` is unknown if another launcher reaps the process.
    std::function<void(std::optional<int> wait_status)> on_exit;
  };

  virtual ~RankProcesses() = default;

  // One start is in progress at a time. Throws Error if this process lacks a resource.
  virtual void start_rank(RankStart start, RankHandlers handlers) = 0;
  // For a running rank that can be saved as an image: replaces its RankHandlers::on_exit.
  virtual void set_exit_handler(int /*local_index*/, const std::function<void(std::optional<int>)>& /*on_exit*/) {}
  // Valid between the rank's on_start and on_exit.
  virtual void send_signal(int local_index, int signal_number) = 0;
  // The pid is 0 if it is unknown.
  virtual pid_t get_pid(int local_index) const = 0;
  // Signals the ranks and all of their descendants. SIGKILL cancels a start, and spares a process that dumps core.
  virtual void signal_all_processes(int signal_number) = 0;
  // After SIGKILL: whether a process may still be in a system call. Those that are frozen or dump core do not count.
  virtual bool has_active_process() const = 0;
  // Kills what remains of the ranks and their descendants, like signal_all_processes. No handler runs afterwards.
  virtual void kill_remaining_processes() = 0;
  // For use once all ranks have exited. Kills their descendants except the filters, which read from a pipe of their own
  // and end at its end of file. Returns whether to wait for a filter. With `is_overdue` it warns instead.
  virtual bool drain_filters(bool /*is_overdue*/) { return false; }
  // Whether this process is waiting for the reader of the ranks' output.
  virtual bool is_output_blocked() const { return false; }
  // Whether another launcher has stopped the ranks of all nodes.
  virtual bool is_job_suspended() const { return false; }
  // Whether Slurm can signal the ranks without signalling this agent or its relay.
  virtual bool can_miss_slurm_signals() const { return false; }
  // Runs `on_flushed`, on any thread, once this process has passed on the ranks' output so far.
  virtual void flush_output(const std::function<void()>& on_flushed) { on_flushed(); }
  // The same for complete lines only. `on_synced` learns whether there was any output since the previous call.
  virtual void sync_output_lines(const std::function<void(bool has_written)>& on_synced) { on_synced(false); }
  // Runs `handler`, on any thread, with the lines by rank.
  virtual void copy_partial_lines(const std::function<void(std::map<int, PartialLines>)>& handler) { handler({}); }
  // As in OutputForwarder.
  virtual void hold_partial_lines(bool /*are_held*/) {}
  // Returns a termination signal that the ranks have got in that way, or 0.
  virtual int find_missed_signal() const { return 0; }
  // Only ranks whose stdin comes from the launcher request input.
  virtual void handle_input_reply(const InputReply& /*reply*/) {}
  // Valid while rank 0 is frozen. It is the start of the input on other agents.
  virtual InputPosition read_input_position() const { return {}; }
  // Returns why the ranks cannot be saved as images.
  virtual std::optional<std::string> find_image_obstacle() const { return "another launcher has started the ranks"; }

  NodeSignalState signal_state;
  RankSizeMeter size_meter;
  bool has_started_rank = false;
  bool has_run_program = false;                  // which a restorer that refuses has not
  int journal_descriptor = -1;                   // AttemptJournal::get_state_descriptor, for the ranks that start next
  std::shared_ptr<LeaseMapping> watchdog_lease;  // as in AgentOptions
};

}  // namespace libra
