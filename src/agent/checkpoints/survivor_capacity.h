// Whether the other nodes could take over from those whose disks are full. Without that proof a full disk only fails
// the save: a node that has left the job would not return, and the next disk might be full too.
#pragma once

#include "storage/node_store.h"

namespace libra {

// The value of a round after a save has failed for lack of space.
struct SurvivorCapacity {
  std::uint64_t min_free_byte_count = UINT64_MAX;  // on the disks of the other nodes
  std::uint64_t max_shard_byte_count = 0;          // of all shards of a node
  std::uint64_t max_resident_byte_count = 0;       // of all ranks of a node
  std::uint64_t max_available_memory = 0;          // on the other nodes

  bool is_sufficient() const;
  LIBRA_FIELDS(min_free_byte_count, max_shard_byte_count, max_resident_byte_count, max_available_memory)
};

void merge(SurvivorCapacity& capacity, SurvivorCapacity other);

// This node's contribution. `failure` is that of a save in which its shards had `shard_byte_count` bytes.
SurvivorCapacity measure_survivor_capacity(storage::Disk& disk, const storage::NodeOptions& options,
                                           const storage::AttemptRecord& attempt, const storage::Failure& failure,
                                           std::uint64_t shard_byte_count);

}  // namespace libra
