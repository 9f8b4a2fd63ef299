// A rank's process tree is the agent's child and all its descendants: wrappers, the filters of a pipeline, and whatever
// else a script has started. All members are saved with the rank, along with the pipes and open files that they share.
//
// The preloaded library has a handler for kTreeRequestSignal (src/wrapper_image). The frozen rank sends that signal,
// with the name of a listening socket, to each member from the top down. The member connects, and closes the connection
// unless the signal has found it blocked in a system call. Otherwise the rank acts as its agent:
//
//   rank                member
//                       kReady or kRefused      no thread runs after kReady
//   an Inheritance      kFrozen or kRefused     once the whole tree is ready, and for one member at a time
//   kCapture            kCaptured or kRefused
//   closes the socket
//
// In a restore the members share one end of a socket, and the rank has the other. Each sends kRestored or kRefused, and
// then waits for the ProcessTree with the new ids, which the rank sends at its thaw.
#pragma once

#include <sys/types.h>

#include <array>
#include <span>

#include "image/image_format.h"
#include "image/tree_request.h"

namespace libra::image {

// Among the restorer's inherited files.
inline constexpr std::string_view kTreeSocketName = "tree";

struct TreeMember {
  pid_t pid;
  pid_t first_pid;  // before any restore; its parent still knows it by that
  pid_t parent_pid;
  pid_t group_id;
  pid_t session_id;
  bool has_exited;  // a zombie, which has no image
  int wait_status;  // of a zombie
  Extent image;     // in the rank's image; empty for the rank itself
};

// Parents precede their children. An image with more than one member has this record at ImageHeader::wrapper_image.
struct ProcessTree {
  std::span<TreeMember> get_members() { return std::span(members).first(member_count); }
  std::span<const TreeMember> get_members() const { return std::span(members).first(member_count); }

  std::size_t member_count;
  std::size_t rank_index;
  std::array<TreeMember, kMaxTreeSize> members;
};
static_assert(sizeof(ProcessTree) <= kPageSize);

}  // namespace libra::image
