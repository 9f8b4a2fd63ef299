// The pipes, sockets and terminals that the caller of mpiexec has left open, such as the job server of make. Every rank
// inherits them and most never use them, so they must not prevent an image.
#pragma once

#include <vector>

#include "image/inherited_files.h"

namespace libra {

// A restorer gets only those that are open for writing alone: what a rank has read from the others cannot be replayed.
std::vector<InheritedFile> list_caller_files(bool is_restore);

}  // namespace libra
