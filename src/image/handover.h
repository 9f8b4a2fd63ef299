// What the restorer passes to the code of a restored image.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <span>

#include "image/image_format.h"
#include "image/inherited_files.h"

namespace libra::image {

// An InheritedFile without pointers.
struct InheritedIdentity {
  std::array<char, 32> name;
  int descriptor;
  std::uint64_t device;
  std::uint64_t inode;
};

inline InheritedIdentity create_identity(const InheritedFile& file) {
  InheritedIdentity identity{{}, file.descriptor, file.device, file.inode};
  file.name.copy(identity.name.data(), identity.name.size() - 1);
  return identity;
}

struct Handover {
  std::uint64_t round;
  int image_socket;  // to the agent, or else to the rank
  int tree_socket;   // see process_tree.h; -1 if the tree has one member
  pid_t agent_pid;
  std::uintptr_t vdso_address;
  // The restorer's remaining memory, which holds this object and the stack of the entry function.
  std::uintptr_t work_address;
  std::size_t work_byte_count;
  std::span<const InheritedIdentity> inherited_files;
  std::span<const EpollWatchRecord> epoll_watches;
  // Those of ImageHeader::lock_owner_ids that a lock in the image may contain.
  std::span<const pid_t> lock_owner_ids;
};

}  // namespace libra::image
