// Compares the files of a checkpoint with what the layout of the current attempt asks for.
#pragma once

#include "storage/copy_map.h"

namespace libra::storage {

// The node that should hold `file`. Returns nothing for a fragment of another placement or layout.
std::optional<int> find_assigned_node(const CommitRecord& checkpoint, const NodeOptions& options, const FileId& file);

struct RedundancyState {
  // The number of disks that the checkpoint can lose once every node has its own shards. It is below that of the layout
  // unless every file is in place.
  int tolerated_loss_count = 0;
  std::set<int> unprotected_nodes;  // those with a fragment that is not on its holder
  // For each node that lacks a file that is assigned to it, the number of files that it contributes: those that it
  // has in place, and those that are in place nowhere and of which it is the source.
  std::map<int, int> incomplete_nodes;
};

// Cost: O(ranks + fragments) lookups.
RedundancyState assess_redundancy(const CommitRecord& checkpoint, const NodeOptions& options, const CopyMap& copies);

}  // namespace libra::storage
