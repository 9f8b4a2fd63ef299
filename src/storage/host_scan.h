#pragma once

#include "base/resume_evidence.h"
#include "storage/disk.h"

namespace libra::storage {

// Reads the records in `directory`, which is D, for the join request of the agent with `slot`. Does not throw.
StoredCheckpoints scan_host_directory(Disk& disk, const std::string& directory, int slot, int node_count,
                                      int slot_count);

}  // namespace libra::storage
