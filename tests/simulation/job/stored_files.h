// What a set of hosts has of each checkpoint. It counts the files that the disks have not corrupted, and uses none of
// the recovery code.
#pragma once

#include "simulation/job/host_disks.h"
#include "storage/records.h"

namespace libra::simulation {

using CheckpointId = std::pair<storage::SeriesId, storage::Version>;

struct StoredFiles {
  std::optional<storage::CommitRecord> record;  // of the highest revision
  bool has_corrupted_record = false;
  std::set<std::string> intact_names;

  bool can_decode() const;
};

std::map<CheckpointId, StoredFiles> list_stored_files(HostDisks& disks, const std::set<int>& hosts);

// Whether every attempt record of the highest generation on `hosts` is corrupted.
bool is_last_attempt_corrupted(HostDisks& disks, const std::set<int>& hosts);

}  // namespace libra::simulation
