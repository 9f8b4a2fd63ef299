// Reads a rank's directory into the form in which a shard stores it.
#pragma once

#include <sys/types.h>

#include "storage/retained_files.h"
#include "storage/shard_reader.h"

namespace libra {

struct PendingWrite {
  std::uint64_t offset = 0;
  Bytes bytes;
};

// Bytes that the program has written to buffers of one file, and that a save stores as if they were in the file.
struct PendingFile {
  std::uint64_t file_size = 0;  // when the buffers were read, like modification_time
  storage::FileTime modification_time;
  std::vector<PendingWrite> writes;
};
using PendingFiles = std::map<ino_t, PendingFile>;
using PendingWrites = std::map<std::string, PendingFile>;  // by relative path

// Sets the files and the directory_time of `manifest`. `aliases` are further absolute paths of `directory`.
void list_file_tree(const std::string& directory, const std::vector<std::string>& aliases,
                    storage::ShardManifest& manifest);

// Makes the ranges of the writes data of `files`, and returns them by the path of their regular entry. Throws if a file
// has changed since its buffers were read.
PendingWrites add_pending_writes(const std::string& directory, PendingFiles pending_files, storage::FileEntries& files);

// Fills `output` with the data of `files`. Throws if one of them has changed since it was listed.
void copy_file_data(const std::string& directory, const storage::FileEntries& files, MutableByteView output,
                    const storage::FileUses& uses = {}, const PendingWrites& pending_writes = {});

// Returns whether the files in `directory` have the attributes and the bytes of those in `shard`.
bool has_identical_files(const std::string& directory, storage::ShardReader& shard);

}  // namespace libra
