#include "process/process_tree.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "process/cgroup_freezer.h"
#include "process/process_files.h"

namespace libra {
namespace {

constexpr auto kKillTimeout = std::chrono::seconds(2);
constexpr auto kReapInterval = std::chrono::microseconds(500);

struct TreeLeaves {
  std::vector<pid_t> stopped_pids;
  std::vector<pid_t> sleeping_pids;
};

bool is_stopped_or_frozen(pid_t pid, char state) {
  return state == 'T' || ((state == 'S' || state == 'D') && is_process_frozen(pid));
}

// A sleeping process with children is taken to wait for them. Returns false if a process runs.
bool collect_leaves(pid_t pid, TreeLeaves& leaves) {
  const char state = read_process_status(pid).state;
  if (is_stopped_or_frozen(pid, state)) {
    leaves.stopped_pids.push_back(pid);
    return true;
  }
  if (state == 0 || state == 'Z') return read_thread_statuses(pid).size() <= 1;
  if (state != 'S') return false;
  const std::vector<pid_t> children = read_children_files(pid);
  if (children.empty()) leaves.sleeping_pids.push_back(pid);
  return std::ranges::all_of(children, [&](pid_t child) { return collect_leaves(child, leaves); });
}

bool is_piped_to(pid_t writer_pid, pid_t reader_pid) {
  const auto pipe_id = read_pipe_id(reader_pid, STDIN_FILENO);
  return pipe_id &&
         (pipe_id == read_pipe_id(writer_pid, STDOUT_FILENO) || pipe_id == read_pipe_id(writer_pid, STDERR_FILENO));
}

// Collects the outermost processes that have loaded the library.
void collect_mpi_programs(pid_t pid, std::vector<pid_t>& program_pids) {
  if (has_mapped_file(pid, "/libmpi_abi.so")) return program_pids.push_back(pid);
  for (const pid_t child : read_children_files(pid)) collect_mpi_programs(child, program_pids);
}

bool are_mpi_programs_stopped(pid_t root_pid) {
  const auto is_stopped = [](pid_t pid) { return is_stopped_or_frozen(pid, read_process_status(pid).state); };
  if (std::ranges::none_of(list_descendants(root_pid), is_stopped)) return false;
  std::vector<pid_t> program_pids;
  collect_mpi_programs(root_pid, program_pids);
  return !program_pids.empty() && std::ranges::all_of(program_pids, is_stopped);
}

bool reap_until(pid_t pid, TimePoint deadline) {
  while (::waitpid(pid, nullptr, WNOHANG) == 0) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kReapInterval);
  }
  return true;
}

}  // namespace

void become_subreaper() { check_system_call(::prctl(PR_SET_CHILD_SUBREAPER, 1), "become a child subreaper"); }

std::optional<ChildEvent> poll_child_event() {
  int wait_status = 0;
  const pid_t pid = ::waitpid(-1, &wait_status, WNOHANG);
  if (pid <= 0) return std::nullopt;
  return ChildEvent{pid, wait_status};
}

std::vector<pid_t> list_children() {
  std::vector<pid_t> children;
  if (siginfo_t information{}; ::waitid(P_ALL, 0, &information, WEXITED | WNOHANG | WNOWAIT) < 0) return children;
  const pid_t own_pid = ::getpid();
  for (const pid_t pid : list_all_processes()) {
    if (read_process_status(pid).parent_pid == own_pid) children.push_back(pid);
  }
  return children;
}

std::vector<pid_t> list_descendants(pid_t pid) {
  std::vector<pid_t> descendants = read_children_files(pid);
  for (std::size_t index = 0; index < descendants.size(); ++index) {
    std::ranges::copy(read_children_files(descendants[index]), std::back_inserter(descendants));
  }
  return descendants;
}

bool is_process_stopped(pid_t pid) {
  if (are_mpi_programs_stopped(pid)) return true;
  TreeLeaves leaves;
  if (!collect_leaves(pid, leaves) || leaves.stopped_pids.empty()) return false;
  std::vector<pid_t> blocked_pids = std::move(leaves.stopped_pids);
  for (std::size_t index = 0; index < blocked_pids.size(); ++index) {
    const pid_t blocked_pid = blocked_pids[index];
    const auto first_piped =
        std::partition(leaves.sleeping_pids.begin(), leaves.sleeping_pids.end(), [&](pid_t sleeping_pid) {
          return !is_piped_to(blocked_pid, sleeping_pid) && !is_piped_to(sleeping_pid, blocked_pid);
        });
    blocked_pids.insert(blocked_pids.end(), first_piped, leaves.sleeping_pids.end());
    leaves.sleeping_pids.erase(first_piped, leaves.sleeping_pids.end());
  }
  return leaves.sleeping_pids.empty();
}

std::optional<PipeId> read_pipe_id(pid_t pid, int descriptor) {
  struct stat status {};
  if (::stat(format_text("/proc/{}/fd/{}", pid, descriptor).c_str(), &status) < 0 || !S_ISFIFO(status.st_mode))
    return std::nullopt;
  return PipeId(status.st_dev, status.st_ino);
}

bool has_own_input_pipe(pid_t pid, pid_t ancestor_pid) {
  const auto pipe_id = read_pipe_id(pid, STDIN_FILENO);
  return pipe_id && pipe_id != read_pipe_id(ancestor_pid, STDIN_FILENO);
}

bool is_process_dumping_core(pid_t pid) {
  return std::ranges::any_of(read_thread_statuses(pid), &TaskStatus::is_dumping_core);
}

bool is_process_exiting(pid_t pid) {
  const std::vector<TaskStatus> threads = read_thread_statuses(pid);
  return !threads.empty() && std::ranges::all_of(threads, &TaskStatus::is_exiting);
}

void kill_descendants(const std::function<bool(pid_t)>& should_keep) {
  const TimePoint deadline = Clock::now() + kKillTimeout;
  for (bool should_continue = true; should_continue;) {
    std::vector<pid_t> children = list_children();
    if (should_keep) std::erase_if(children, should_keep);
    // A child that cannot exit would otherwise keep its descendants running.
    std::vector<pid_t> pids = children;
    for (const pid_t pid : children) std::ranges::copy(list_descendants(pid), std::back_inserter(pids));
    if (should_keep) std::erase_if(pids, should_keep);
    for (const pid_t pid : pids) ::kill(pid, SIGKILL);
    should_continue = !children.empty();
    for (const pid_t pid : children) should_continue &= reap_until(pid, deadline);
  }
}

std::string describe_exit(int wait_status) {
  return WIFSIGNALED(wait_status) ? format_text("killed by signal {}", WTERMSIG(wait_status))
                                  : format_text("exited with status {}", WEXITSTATUS(wait_status));
}

int convert_to_exit_status(int wait_status) {
  return WIFSIGNALED(wait_status) ? get_signal_exit_status(WTERMSIG(wait_status)) : WEXITSTATUS(wait_status);
}

}  // namespace libra
