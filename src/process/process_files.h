// Reads the state of other processes from /proc. A process that has vanished reads as empty.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace libra {

struct TaskStatus {
  char state = 0;
  pid_t parent_pid = 0;
  bool is_exiting = false;       // also as a zombie
  bool is_dumping_core = false;  // only the thread that writes the core
  // Of a process that is exiting or dumping core. Before Linux 5.17 it is 0 until the core is written.
  int wait_status = 0;
};

// The state and the flags are those of the main thread.
TaskStatus read_process_status(pid_t pid);
std::vector<TaskStatus> read_thread_statuses(pid_t pid);

std::vector<pid_t> list_all_processes();
// Returns none if the kernel does not list them.
std::vector<pid_t> read_children_files(pid_t pid);
std::string read_process_name(pid_t pid);
bool has_mapped_file(pid_t pid, std::string_view path_part);
bool is_signal_caught(pid_t pid, int signal_number);
bool is_signal_pending(pid_t pid, int signal_number);
// Returns whether the process catches, blocks or ignores the signal.
bool is_signal_handled(pid_t pid, int signal_number);
// The same, but not for a mask of all signals, which a rank has for a moment while it is frozen or changes its core.
bool is_signal_handled_by_choice(pid_t pid, int signal_number);
// Returns the pid that the process has in its own namespace, or 0.
pid_t read_innermost_pid(pid_t pid);
// In bytes, since the last exec.
std::uint64_t read_peak_resident_size(pid_t pid);
std::uint64_t read_anonymous_resident_size(pid_t pid);
// The bytes by which that peak exceeds the present size.
std::uint64_t read_released_resident_size(pid_t pid);

}  // namespace libra
