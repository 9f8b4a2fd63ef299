// A directory that holds the disk space and the inodes for the records of the next recovery, so that a job can restart
// on a full disk. Both functions ignore errors: without the directory only that guarantee is lost.
#pragma once

#include "storage/environment.h"

namespace libra::storage {

// Returns whether the reserve is complete.
bool create_space_reserve(Disk& disk, const NodeOptions& options);
void release_space_reserve(Disk& disk, const NodeOptions& options);

}  // namespace libra::storage
