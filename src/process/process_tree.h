// A supervisor is a child subreaper: its descendants become its children when their parents exit, whatever session
// they have moved to. Killing its children until none remains therefore ends the whole tree, and a child's pid cannot
// be reused before the supervisor reaps it.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace libra {

struct ChildEvent {
  pid_t pid;
  int wait_status;
};

void become_subreaper();

// Never blocks. Returns the next child that has exited, and reaps it.
std::optional<ChildEvent> poll_child_event();

// Parents come before their children. Returns none if the kernel does not list the children of a process.
std::vector<pid_t> list_descendants(pid_t pid);

// Costs one file read per process of the machine, unless there is no child.
std::vector<pid_t> list_children();

// Returns whether a signal or a frozen cgroup has stopped the process or, as under a wrapper script, a descendant
// while all others sleep in a pipeline with it. A process that a debugger holds does not count.
bool is_process_stopped(pid_t pid);

using PipeId = std::pair<dev_t, ino_t>;

// Returns nothing unless the process has a pipe at `descriptor`.
std::optional<PipeId> read_pipe_id(pid_t pid, int descriptor);

// Returns whether the stdin of `pid` is a pipe other than that of `ancestor_pid`, so that it ends with its writer.
bool has_own_input_pipe(pid_t pid, pid_t ancestor_pid);

// SIGKILL would truncate the core.
bool is_process_dumping_core(pid_t pid);

// Returns whether all threads of the process have begun to exit.
bool is_process_exiting(pid_t pid);

// Kills and reaps the children and their descendants, except those for which `should_keep` is true. Gives up after a
// timeout on processes that cannot exit, such as those of a frozen cgroup.
void kill_descendants(const std::function<bool(pid_t)>& should_keep = {});

// Returns "killed by signal 9" or "exited with status 1".
std::string describe_exit(int wait_status);
// Returns the exit status that a shell reports: 128 + the signal number for a killed process.
int convert_to_exit_status(int wait_status);
constexpr int get_signal_exit_status(int signal_number) { return 128 + signal_number; }

}  // namespace libra
