#pragma once

#include <deque>
#include <vector>

#include "agent/ranks/rank_processes.h"
#include "agent/signals/slurm_suspension.h"
#include "network/event_loop.h"
#include "process/signal_recorder.h"
#include "transport/control_socket.h"

namespace libra {

// Ranks that a foreign launcher has started and that wait in MPI_Init (see transport/foreign_launcher.h). They serve
// one attempt. A rank has exited when it sends its exit status or closes its socket.
//
// A foreign launcher kills the agent once the tasks of its node have ended, and reports the signal of a killed task as
// the job's status. So SIGKILL only stops a rank here, and the helper ends it after the job's last copy.
class AttachedRanks : public RankProcesses {
 public:
  // Takes ownership of `sockets`, which is ordered by local index.
  AttachedRanks(EventLoop& loop, const std::vector<int>& sockets, pid_t recorder_pid);

  void start_rank(RankStart start, RankHandlers handlers) override;
  void send_signal(int local_index, int signal_number) override;
  pid_t get_pid(int local_index) const override { return tasks_[local_index].pid; }
  void signal_all_processes(int signal_number) override;
  bool has_active_process() const override;
  void kill_remaining_processes() override;
  bool is_job_suspended() const override { return suspension_ && suspension_->is_suspended(); }
  bool can_miss_slurm_signals() const override { return suspension_.has_value(); }
  int find_missed_signal() const override { return find_recorded_signal(recorder_pid_); }

 private:
  struct Task {
    explicit Task(FileDescriptor descriptor);

    ControlSocket socket;
    pid_t pid;
    std::optional<Watch> exit_watch;  // while the rank runs
    bool is_stopped = false;          // in place of SIGKILL
  };

  static bool is_active(const Task& task);

  EventLoop& loop_;
  pid_t recorder_pid_;
  std::deque<Task> tasks_;
  std::optional<SlurmSuspension> suspension_;
};

}  // namespace libra
