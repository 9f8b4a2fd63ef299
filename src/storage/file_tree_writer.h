#pragma once

#include <set>

#include "storage/shard_reader.h"

namespace libra::storage {

// Replaces the contents of `directory`, an absolute path that exists, with the files of `shard`, which it reads to the
// end. It follows no link below `directory`, so it changes nothing outside.
// A regular file in `open_paths` that the shard has too keeps its inode, so descriptors of it stay usable.
void write_file_tree(ShardReader& shard, const std::string& directory, const std::set<std::string>& open_paths = {});

}  // namespace libra::storage
