#include "image/restore/tree_creation.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/error.h"
#include "image/capture/tree_resumption.h"
#include "image/kernel_signals.h"

namespace libra::image {
namespace {

// The restored processes still hold these ids, and could not tell a new process from the one that had its id.
bool is_former_id(const ProcessTree& tree, pid_t pid) {
  return std::ranges::any_of(tree.get_members(),
                             [&](const TreeMember& member) { return member.pid == pid || member.first_pid == pid; });
}

pid_t fork_with_unused_id(const ProcessTree& tree) {
  for (;;) {
    const pid_t pid = check_system_call(::fork(), "start a process of the image");
    if (!is_former_id(tree, pid == 0 ? ::getpid() : pid)) return pid;
    if (pid == 0) std::_Exit(0);
    ::waitpid(pid, nullptr, 0);
  }
}

[[noreturn]] void exit_with_status(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    ::prctl(PR_SET_DUMPABLE, 0);
    ::signal(WTERMSIG(wait_status), SIG_DFL);
    set_signal_mask(~get_signal_bit(WTERMSIG(wait_status)));
    ::raise(WTERMSIG(wait_status));
  }
  std::_Exit(WEXITSTATUS(wait_status));
}

}  // namespace

// The leader of a group is the process itself, an ancestor or an earlier sibling, whose new id is known here.
std::size_t fork_tree(const ProcessTree& tree, const ImageSocket& member_socket) {
  const std::span members = tree.get_members();
  std::array<pid_t, kMaxTreeSize> new_pids{::getpid()};
  std::size_t member_index = 0;
  for (std::size_t index = 1; index < members.size(); ++index) {
    const TreeMember& member = members[index];
    if (member.parent_pid != members[member_index].pid) continue;
    const pid_t pid = fork_with_unused_id(tree);
    new_pids[index] = pid == 0 ? ::getpid() : pid;
    const auto leader = std::ranges::find(members, member.group_id, &TreeMember::pid);
    if (member.session_id == member.pid) {
      if (pid == 0) ::setsid();
    } else if (leader != members.end() && new_pids[leader - members.begin()] != 0) {
      ::setpgid(pid, new_pids[leader - members.begin()]);
    }
    if (pid != 0) continue;
    member_index = index;
    if (!member.has_exited) continue;
    member_socket.send_message(create_member_report(index));
    exit_with_status(member.wait_status);
  }
  return member_index;
}

}  // namespace libra::image
