#pragma once

#include <algorithm>

#include "storage/failure.h"

namespace libra::storage {

// Decides whether disk errors are failures of their nodes. The errors of many disks are a fault of the file system or
// of the options, as are those of a new job that has no spare. Every node of an attempt gets the same answer.
struct DiskErrorPolicy {
  bool can_restart = false;
  bool is_first_attempt = true;
  int node_count = 0;
  int spare_count = 0;

  // Returns the errors by node number, or none if `failure` is an error of the recovery or save instead. A full disk
  // keeps its node from getting its shards in a recovery. In a save it needs a spare, since the survivors' disks may be
  // nearly as full.
  std::map<int, DiskError> list_failed_disks(const Failure& failure, bool is_recovery) const {
    std::map<int, DiskError> errors = failure.disk_errors;
    const bool has_spares = std::ssize(errors) <= spare_count && 2 * std::ssize(errors) <= node_count;
    std::erase_if(errors, [&](const auto& entry) { return entry.second.is_full && !is_recovery && !has_spares; });
    const int limit = std::max(spare_count, is_recovery && is_first_attempt ? 0 : node_count / 2);
    if (!can_restart || std::ssize(errors) > limit) errors.clear();
    return errors;
  }
};

}  // namespace libra::storage
