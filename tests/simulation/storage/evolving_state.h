// Shards of which a part stays the same from one step to the next.
#pragma once

#include "storage/environment.h"

namespace libra::storage {

// Sets sizes with which those shards have all kinds of layers.
void enable_small_pages(NodeOptions& options);

// Pages change at different rates, appear and vanish, and are appended. The share that changes in every step varies
// over time, from none to all.
Bytes create_evolving_shard(std::uint64_t seed, std::int64_t step, int rank);

// Returns the bytes of the shard whose top layer is at `path`.
Bytes read_shard(Disk& disk, const std::string& path);

}  // namespace libra::storage
