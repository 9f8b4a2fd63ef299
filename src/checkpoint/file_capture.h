// Reads a rank's directory into the form in which a shard stores it.
#pragma once

#include "storage/retained_files.h"
#include "storage/shard_reader.h"

namespace libra {

// Bytes that the program has written to a buffer, and that a save stores as if they were in the file.
struct PendingWrite {
  std::uint64_t offset = 0;
  Bytes bytes;
  std::uint64_t file_size = 0;  // without them
};
using PendingWrites = std::map<std::string, PendingWrite>;  // by relative path

// Sets the files and the directory_time of `manifest`. `aliases` are further absolute paths of `directory`.
void list_file_tree(const std::string& directory, const std::vector<std::string>& aliases,
                    storage::ShardManifest& manifest);

// Makes the ranges of `writes` data of `files`. Returns the writes with file_size, by the path of their regular entry.
PendingWrites add_pending_writes(const PendingWrites& writes, storage::FileEntries& files);

// Fills `output` with the data of `files`. Throws if one of them has changed since it was listed.
void copy_file_data(const std::string& directory, const storage::FileEntries& files, MutableByteView output,
                    const storage::FileUses& uses = {}, const PendingWrites& pending_writes = {});

// Returns whether the files in `directory` have the attributes and the bytes of those in `shard`.
bool has_identical_files(const std::string& directory, storage::ShardReader& shard);

}  // namespace libra
