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
  bool may_use_survivors = false;

  // Returns the errors by node number, or none if `failure` is an error of the recovery or save instead. A full disk
  // keeps its node from getting its shards in a recovery. In a save it needs a spare or `have_survivors_capacity`,
  // since their disks may be nearly as full.
  std::map<int, DiskError> list_failed_disks(const Failure& failure, bool is_recovery,
                                             bool have_survivors_capacity = false) const {
    std::map<int, DiskError> errors = failure.disk_errors;
    // The capacity is measured for one node's ranks, and a single survivor would have no redundancy.
    const int successor_count = spare_count + (have_survivors_capacity && may_use_survivors && node_count > 2 ? 1 : 0);
    const bool has_successors = std::ssize(errors) <= successor_count && 2 * std::ssize(errors) <= node_count;
    std::erase_if(errors, [&](const auto& entry) { return entry.second.is_full && !is_recovery && !has_successors; });
    const int limit = std::max(spare_count, is_recovery && is_first_attempt ? 0 : node_count / 2);
    if (!can_restart || std::ssize(errors) > limit) errors.clear();
    return errors;
  }

  bool depends_on_survivors(const Failure& save_failure) const {
    return list_failed_disks(save_failure, false).empty() && !list_failed_disks(save_failure, false, true).empty();
  }
};

}  // namespace libra::storage
