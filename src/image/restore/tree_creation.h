#pragma once

#include "image/image_protocol.h"
#include "image/process_tree.h"

namespace libra::image {

// Forks a process for each member of `tree` below the first, with its process group and session, and returns the index
// of its member in each. A zombie sends its report through `member_socket` and exits. Throws Error.
std::size_t fork_tree(const ProcessTree& tree, const ImageSocket& member_socket);

}  // namespace libra::image
