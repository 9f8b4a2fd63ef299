#include "agent/attached_ranks.h"

#include <csignal>

#include "process/descriptors.h"
#include "process/process_tree.h"

namespace libra {

AttachedRanks::Task::Task(FileDescriptor descriptor)
    : socket(std::move(descriptor)), pid(get_peer_credentials(socket.get_descriptor()).pid) {}

AttachedRanks::AttachedRanks(EventLoop& loop, const std::vector<int>& sockets) : loop_(loop) {
  for (const int socket : sockets) tasks_.emplace_back(FileDescriptor(socket));
}

void AttachedRanks::start_rank(const RankStart& start, ExitHandler on_exit) {
  Task& task = tasks_[start.local_index];
  for (const int descriptor : {start.segment.get_memory_descriptor(), start.segment.get_agent_doorbell_descriptor(),
                               start.control_descriptor}) {
    task.socket.send_message(ControlService::kAttachment, {}, descriptor);
  }
  task.exit_watch.emplace(loop_, task.socket.get_descriptor(), EPOLLIN,
                          [&task, local_index = start.local_index, on_exit = std::move(on_exit)](std::uint32_t) {
                            task.exit_watch.reset();
                            on_exit(local_index, std::nullopt);
                          });
}

// The pid is 0 if the rank runs in another PID namespace.
void AttachedRanks::send_signal(int local_index, int signal_number) {
  if (tasks_[local_index].pid > 0) ::kill(tasks_[local_index].pid, signal_number);
}

bool AttachedRanks::is_stopped(int local_index) const { return is_process_stopped(tasks_[local_index].pid); }

// The foreign launcher owns the descendants.
void AttachedRanks::signal_all_processes(int signal_number) {
  for (int local_index = 0; local_index < std::ssize(tasks_); ++local_index) {
    if (tasks_[local_index].exit_watch) send_signal(local_index, signal_number);
  }
}

void AttachedRanks::kill_remaining_processes() {
  signal_all_processes(SIGKILL);
  for (Task& task : tasks_) task.exit_watch.reset();
}

}  // namespace libra
