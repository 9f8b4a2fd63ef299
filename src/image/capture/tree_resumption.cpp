#include "image/capture/tree_resumption.h"

#include <sys/socket.h>

#include <cstdlib>

#include "image/system_call.h"

namespace libra::image {
namespace {

[[noreturn]] void exit_process() {
  for (;;) invoke_system_call(SYS_exit_group, EXIT_FAILURE);
}

// Returns false once the rank has closed its end.
bool receive_tree(const ImageSocket& socket, ProcessTree& tree) {
  long size = -EINTR;
  while (size == -EINTR) size = invoke_system_call(SYS_recvfrom, socket.get_descriptor(), &tree, sizeof tree);
  return size == sizeof tree;
}

}  // namespace

ProcessTree wait_for_members(ImageSocket& socket, ProcessTree tree, Refusal& refusal) {
  tree.members[tree.rank_index].pid = ::getpid();
  for (std::size_t count = 1; count < tree.member_count && !refusal; ++count) {
    const std::optional<ImageSocket::Delivery> report = socket.wait_for_message();
    if (report && report->message.kind == ImageMessageKind::kRestored) {
      tree.members[report->message.file_offset].pid = static_cast<pid_t>(report->message.byte_count);
    } else {
      refusal.record("%s", report ? report->message.text.data() : "a process of its wrappers has exited");
    }
  }
  return tree;
}

void thaw_members(const ImageSocket& socket, const ProcessTree& tree) {
  for (const TreeMember& member : tree.get_members()) {
    if (!member.has_exited && member.pid != ::getpid())
      invoke_system_call(SYS_sendto, socket.get_descriptor(), &tree, sizeof tree, MSG_NOSIGNAL);
  }
}

ProcessTree wait_for_rank(const ImageSocket& socket, std::size_t member_index) {
  ProcessTree tree{};
  if (!socket.send_message(create_member_report(member_index)) || !receive_tree(socket, tree)) exit_process();
  return tree;
}

void report_member_refusal(ImageSocket socket, const Refusal& refusal) {
  ProcessTree tree{};
  socket.send_message(refusal.create_message(0));
  receive_tree(socket, tree);
  exit_process();
}

void renumber_processes(const ProcessHooks& hooks, const ProcessTree& previous_tree, const ProcessTree& tree,
                        std::size_t member_index) {
  for (std::size_t index = 0; index < tree.member_count; ++index) {
    const TreeMember& previous = previous_tree.members[index];
    hooks.renumber_process(previous.pid, tree.members[index].pid,
                           previous.parent_pid == previous_tree.members[member_index].pid);
  }
}

}  // namespace libra::image
