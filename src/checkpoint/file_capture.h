// Reads a rank's directory into the form in which a shard stores it.
#pragma once

#include "storage/retained_files.h"
#include "storage/shard_reader.h"

namespace libra {

// Sets the files and the directory_time of `manifest`. `aliases` are further absolute paths of `directory`.
void list_file_tree(const std::string& directory, const std::vector<std::string>& aliases,
                    storage::ShardManifest& manifest);

// Fills `output` with the data of `files`. Throws if one of them has changed since it was listed.
void copy_file_data(const std::string& directory, const storage::FileEntries& files, MutableByteView output,
                    const storage::FileUses& uses = {});

// Returns whether the files in `directory` have the attributes and the bytes of those in `shard`.
bool has_identical_files(const std::string& directory, storage::ShardReader& shard);

}  // namespace libra
