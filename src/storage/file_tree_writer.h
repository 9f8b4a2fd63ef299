#pragma once

#include "storage/retained_files.h"
#include "storage/shard_reader.h"

namespace libra::storage {

// What becomes of the data of a file that is open for writing and that the shard lacks.
enum class UnsavedData { kDiscard, kKeep };

// Replaces the contents of `directory`, an absolute path that exists, with the files of `shard`, which it reads to the
// end. It follows no link below `directory`, so it changes nothing outside.
// The files in `uses` keep their inodes, so that their descriptors and mappings stay usable.
void write_file_tree(ShardReader& shard, const std::string& directory, const FileUses& uses = {},
                     UnsavedData unsaved_data = UnsavedData::kDiscard);

}  // namespace libra::storage
