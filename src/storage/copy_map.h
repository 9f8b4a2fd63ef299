// Where the intact copies of the shards of one checkpoint are.
#pragma once

#include <map>

#include "storage/disk.h"
#include "storage/failure.h"

namespace libra::storage {

struct ShardCopies {
  std::optional<int> source;  // a node that can read an intact copy
  bool has_primary = false;   // in the directory of the rank's node
  bool has_replica = false;   // in the directory of that node's partner
  Outcome damage;             // the error of one copy, kept only while there is no source

  LIBRA_FIELDS(source, has_primary, has_replica, damage)
};

struct CopyMap {
  Outcome failure;
  std::map<int, ShardCopies> shards;  // by rank

  void add_copies(int rank, ShardCopies copies);
  // Throws the failure, or an error that names the ranks below `rank_count` that have no intact copy.
  void check_is_complete(int rank_count, std::int64_t step) const;

  LIBRA_FIELDS(failure, shards)
};

void merge(CopyMap& map, CopyMap other);

// The ranks below `rank_count` that have a file in the directory of a checkpoint.
std::vector<int> list_stored_ranks(Disk& disk, const std::string& checkpoint_path, int rank_count);

}  // namespace libra::storage
