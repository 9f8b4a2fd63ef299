#pragma once

#include "base/resume_evidence.h"
#include "storage/disk.h"

namespace libra::storage {

// Reads the records in `directory`, which is D, for the join request of the agent with `slot`. Does not throw.
StoredCheckpoints scan_host_directory(Disk& disk, const std::string& directory, int slot, int node_count,
                                      int slot_count, const OmittedHosts& omitted_hosts = {});
// Returns what a job with --discard-checkpoints reports instead of `stored`, so that it discards the runs on spares
// too.
StoredCheckpoints convert_to_pending_discards(const StoredCheckpoints& stored);

}  // namespace libra::storage
