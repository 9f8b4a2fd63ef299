#include "agent/ranks/attached_ranks.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "process/descriptors.h"
#include "process/environment.h"
#include "process/process_tree.h"
#include "transport/foreign_launcher.h"

namespace libra {
namespace {

// Before MPI_Finalize every exit is a failure, whatever its status.
std::optional<int> receive_wait_status(ControlSocket& socket, const RankStatus& status) {
  const std::optional<ControlMessage> message = socket.receive_message();
  if (!message || status.phase.load() != RankPhase::kFinalized) return std::nullopt;
  return W_EXITCODE(decode<int>(message->body), 0);
}

}  // namespace

AttachedRanks::Task::Task(FileDescriptor descriptor)
    : socket(std::move(descriptor)), pid(get_peer_credentials(socket.get_descriptor()).pid) {}

AttachedRanks::AttachedRanks(EventLoop& loop, const std::vector<int>& sockets, pid_t recorder_pid)
    : loop_(loop), recorder_pid_(recorder_pid) {
  for (const int socket : sockets) tasks_.emplace_back(FileDescriptor(socket));
  if (!find_variable("SLURM_JOB_ID")) return;
  suspension_.emplace(loop, [this] {
    const auto task =
        std::ranges::find_if(tasks_, [](const Task& other) { return other.exit_watch && !other.is_stopped; });
    return task != tasks_.end() && is_process_stopped(task->pid);
  });
}

void AttachedRanks::start_rank(RankStart start, RankHandlers handlers) {
  Task& task = tasks_[start.local_index];
  for (const int descriptor :
       {start.get_segment().get_memory_descriptor(), start.get_segment().get_agent_doorbell_descriptor(),
        start.control_socket.get_descriptor()}) {
    task.socket.send_message(ControlService::kAttachment, {}, descriptor);
  }
  task.socket.send_message(ControlService::kAttachment, encode(TaskSetup()), journal_descriptor);
  const RankStatus& status = start.segments.get_rank_status(start.local_index);
  task.exit_watch.emplace(loop_, task.socket.get_descriptor(), EPOLLIN,
                          [&task, &status, on_exit = std::move(handlers.on_exit)](std::uint32_t) {
                            task.exit_watch.reset();
                            on_exit(receive_wait_status(task.socket, status));
                          });
  handlers.on_start();
}

// The pid is 0 if the rank runs in another PID namespace.
void AttachedRanks::send_signal(int local_index, int signal_number) {
  Task& task = tasks_[local_index];
  if (task.is_stopped) return;
  task.is_stopped = signal_number == SIGKILL;
  if (task.pid > 0) ::kill(task.pid, task.is_stopped ? SIGSTOP : signal_number);
}

// The foreign launcher owns the descendants.
void AttachedRanks::signal_all_processes(int signal_number) {
  for (int local_index = 0; local_index < std::ssize(tasks_); ++local_index) {
    if (is_active(tasks_[local_index])) send_signal(local_index, signal_number);
  }
}

bool AttachedRanks::has_active_process() const { return std::ranges::any_of(tasks_, is_active); }

bool AttachedRanks::is_active(const Task& task) {
  return task.exit_watch && !task.is_stopped && !is_process_dumping_core(task.pid);
}

void AttachedRanks::kill_remaining_processes() {
  signal_all_processes(SIGKILL);
  for (Task& task : tasks_) task.exit_watch.reset();
}

}  // namespace libra
