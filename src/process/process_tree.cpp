#include "process/process_tree.h"

#include <sys/prctl.h>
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

// A sleeping process has the last-listed state of its children.
enum class TreeState : std::uint8_t { kSleeping, kStopped, kRunning };

TreeState read_tree_state(pid_t pid) {
  const char state = read_process_status(pid).state;
  if (state == 'T' || ((state == 'S' || state == 'D') && is_process_frozen(pid))) return TreeState::kStopped;
  if (state == 0 || state == 'Z') return TreeState::kSleeping;
  if (state != 'S') return TreeState::kRunning;
  TreeState tree_state = TreeState::kSleeping;
  for (const pid_t child : read_children_files(pid)) tree_state = std::max(tree_state, read_tree_state(child));
  return tree_state;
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

bool is_process_stopped(pid_t pid) { return read_tree_state(pid) == TreeState::kStopped; }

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
