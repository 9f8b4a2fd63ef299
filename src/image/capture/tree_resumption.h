// The end of a restore in process_tree.h. Its functions exit the process if the other side has gone.
#pragma once

#include "image/capture/refusal.h"
#include "image/process_tree.h"

namespace libra::image {

// The kRestored message of a member.
inline ImageMessage create_member_report(std::size_t member_index) {
  return {.kind = ImageMessageKind::kRestored,
          .file_offset = member_index,
          .byte_count = static_cast<std::uint64_t>(::getpid())};
}

// In the rank: returns `tree` with the new ids, unless a member refuses.
ProcessTree wait_for_members(ImageSocket& socket, ProcessTree tree, Refusal& refusal);
void thaw_members(const ImageSocket& socket, const ProcessTree& tree);

// In another member: returns the new tree at the thaw.
ProcessTree wait_for_rank(const ImageSocket& socket, std::size_t member_index);
// The agent must get the refusal before the exit of its child, so this one waits for the rank's exit.
[[noreturn]] void report_member_refusal(ImageSocket socket, const Refusal& refusal);

// Lets the calling process go on using the ids of `previous_tree`.
void renumber_processes(const ProcessHooks& hooks, const ProcessTree& previous_tree, const ProcessTree& tree,
                        std::size_t member_index);

}  // namespace libra::image
